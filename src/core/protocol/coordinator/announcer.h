#pragma once

#include <deque>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/quorum.h"
#include "core/protocol/coordinator/shard_director.h"
#include "core/protocol/coordinator/worker_watch.h"

namespace paceline {

// Sends clients their views. It is the one place from which they can learn that anything is saved.
class Announcer {
 public:
  // `tip` is the ledger that the next round builds on.
  Announcer(Host& host, RecordKeeper& keeper, ShardDirector& director, const Ledger& tip,
            ClientRoster& clients, const WorkerWatch& watch, const Quorum& quorum);

  // The round is committed, and the tip has applied it.
  void Acknowledge(const pb::Manifest& manifest);
  // Answers if there is news, or if the client has had no view for a while.
  void OnBeat(Client& client);
  void SendView(Client& client);
  void SendViewsToAll();
  void AnnounceWave();
  void AnswerBarriers();
  void set_waiting_for(std::string text) { waiting_for_ = std::move(text); }
  void set_has_no_room(bool has_no_room) { has_no_room_ = has_no_room; }

 private:
  Message MakeView(Client& client);
  Peer CarrierFor(const Client& client) const;
  void SendViewsTo(const std::function<bool(const Client&)>& is_concerned);
  std::vector<pb::Outcome> OutcomesFor(Client& client);
  bool IsConfirmed(const Client::Barrier& barrier) const;
  bool JoinsTooLate(const Client& client) const;

  Host& host_;
  RecordKeeper& keeper_;
  ShardDirector& director_;
  const Ledger& tip_;
  ClientRoster& clients_;
  const WorkerWatch& watch_;
  const Quorum& quorum_;
  const uint64_t generation_;

  bool has_acknowledged_ = false;  // Until then the tip may be an uncommitted round.
  // Confirmations come in the order of their tickets, so a fleet that waits for them is not
  // scanned.
  std::deque<std::pair<Peer, Client::Barrier>> unconfirmed_;
  std::set<Peer> at_barriers_;  // Confirmed, and waiting for word of another client.
  std::string announced_news_;
  std::string waiting_for_;
  bool has_no_room_ = false;
};

}  // namespace paceline

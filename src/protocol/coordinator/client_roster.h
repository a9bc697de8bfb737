#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/coordinator/group_book.h"
#include "protocol/host.h"
#include "protocol/ledger/ledger.h"

namespace paceline {

// One session, as the active coordinator knows it.
struct Client {
  struct Barrier {
    uint64_t record_ticket = 0;
    Stamp replicas_ticket = 0;
  };

  Peer peer = 0;
  Role role = Role::kWorker;
  pb::ClientBeat beat;  // The latest.
  Time heard;
  bool hung_up = false;
  Time viewed;
  Clock viewed_horizon = 0;
  Clock viewed_median = 0;
  std::map<uint64_t, Barrier> barriers;  // By command.

  Clock named_below = 0;           // Its ready steps below this clock were sent in instalments.
  Clock ready_below = 0;           // Saves a scan from looking at its steps.
  std::optional<Clock> held_from;  // Its first offered step that waits for its group.
  Time held_since;
  std::optional<Time> waited_on_since;
  Clock waited_on_at = 0;
  Duration longest_silence{};  // Of late: it fades.
  std::string death;           // Why the next round should declare it dead.
  MemberId judged_as = 0;

  // Its part of the roster's tally.
  struct Tally {
    int ready_workers = 0;
    int ready_steps = 0;
    int holding_minimum = 0;  // At the lowest clock, with no step ready.
    int at_horizon = 0;       // In the last clock that the gate allows, or at the gate.
    int at_gate = 0;
    int awaiting_commit = 0;  // Blocked until its own ready steps are saved.
    int other_business = 0;   // A join, a leave, a death or a command.

    bool waits() const { return at_gate + awaiting_commit > 0; }
  } tally;
};

// The clients, and what they have asked for that the ledger does not yet hold.
class ClientRoster {
 public:
  using Steps = std::span<const pb::Step* const>;

  ClientRoster(Host& host, const Ledger& ledger);

  // Null if the beat is out of date. Throws InvalidArgument for a step that the ledger forbids.
  Client* OnBeat(Sender from, pb::ClientBeat beat);
  void OnDisconnect(Peer peer);
  void DropSilent();

  // Readys gathered under an older placement are void.
  void RequireReceiptsFrom(Stamp epoch);
  // A dense table that would take more than this on a shard is refused.
  void set_free_bytes(uint64_t bytes) { free_bytes_ = bytes; }
  // Call when the ledger, or a client's death, has changed.
  void Recount();

  std::span<const std::unique_ptr<Client>> all() { return clients_; }
  Client* Find(Peer peer);
  const Client* Find(Peer peer) const;
  // Every live member has one, even if it has not yet spoken to this coordinator.
  Client& Of(const pb::WorkerRecord& worker);
  const Client::Tally& tally() const { return tally_; }

  // Null unless the client's last beat is from a live member.
  const pb::WorkerRecord* WorkerOf(const Client& client) const;
  // The steps that the ledger would admit now, in order.
  Steps OfferedSteps(const Client& client) const;
  // Those of them that are not held back for a group.
  Steps ReadySteps(const Client& client) const;
  bool WaitsAtGate(const Client& client) const;
  // Whether that session is still there, and has yet to see `version`.
  bool HasYetToSee(Peer peer, Version version) const;
  std::optional<pb::Join> JoinOf(const Client& client) const;
  // The outcome of a command that needs no round; none if it needs one, or has had one.
  std::optional<std::string> ErrorWithoutRound(const Client& client,
                                               const pb::Command& command) const;
  // A restarted worker goes through every finished pass, and holds the fleet's clock meanwhile. So
  // such a join gets no round, unless the worker has items of another pass to give back.
  bool JoinsFinishedPass(const pb::Command& command) const;
  bool NeedsRound(const Client& client, const pb::Command& command) const;

 private:
  Client& FindOrAdd(Peer peer);
  void Erase(Client& client);
  void Check(Peer from, const pb::ClientBeat& beat) const;
  std::optional<std::string> SizeError(const pb::TableSpec& spec) const;
  void Recount(Client& client);
  void TakeStock(Client& client);
  void Retally(Client& client, Client::Tally tally);

  Host& host_;
  const Ledger& ledger_;
  // Each round scans them all, which a tree makes several times slower.
  std::vector<std::unique_ptr<Client>> clients_;
  absl::flat_hash_map<Peer, size_t> positions_;
  GroupBook groups_;
  Client::Tally tally_;
  Stamp receipts_epoch_ = 0;
  uint64_t free_bytes_ = UINT64_MAX;
};

}  // namespace paceline

#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Judges which workers may still come to their barriers. That is all that a coordinator decides of
// a barrier, and it counts only once a round has committed it. See ledger/meetings.h.
class Usher {
 public:
  Usher(const Ledger& ledger, ClientRoster& clients) : ledger_(ledger), clients_(clients) {}

  // Writes each verdict into the roster.
  void Review();
  void FillView(const Client& client, pb::View::Fleet& fleet) const;

 private:
  // Of a worker that is still heard.
  struct Death {
    Duration at;  // By the hearing's clock.
    Client::Task task;
    bool in_lockstep = false;
    bool went_on = false;  // Its own code has since left that task, so it does not hang there.
  };

  struct Stay {
    uint64_t sequence = 0;  // Of the worker's attendance.
    Duration since{};       // By the hearing's clock.
  };

  Death FollowDeath(const Client& client) const;
  pb::Attendance::Presence Judge(const pb::WorkerRecord& record, const Client& client) const;

  const Ledger& ledger_;
  ClientRoster& clients_;
  bool was_in_lockstep_ = false;  // At the last review, which any new death came of.
  absl::flat_hash_map<Peer, Death> deaths_;
  absl::flat_hash_map<Peer, Stay> stays_;
};

}  // namespace paceline

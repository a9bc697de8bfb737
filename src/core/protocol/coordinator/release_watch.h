#pragma once

#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// Keeps the slot map's list of servers that the operator has drained or given up. A recovery waits
// for none of them that was away, so each counts as away only for as long as it is.
class ReleaseWatch {
 public:
  ReleaseWatch(const CoordinatorConfig& config, const ReplicaRoster& roster, RecordKeeper& keeper,
               EventLog& event_log, std::vector<pb::Release> given_up);

  // Whether the next commit is the first without some servers.
  bool GivesUp() const { return !given_up_.empty(); }
  // Call just before each commit.
  void RecordGivenUp(Version version);
  // Lists those that a ledger of an earlier release shows only in its events.
  void Inherit(const pb::LedgerState& ledger);
  void OnVacate(const pb::MoveRequest& request);
  void Review();

 private:
  bool IsServer(const std::string& name) const;
  bool HasRejoined(const pb::Release& release) const;
  bool IsAway(const pb::Release& release) const;

  const CoordinatorConfig& config_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  EventLog& event_log_;
  std::vector<pb::Release> given_up_;
};

}  // namespace paceline

#pragma once

#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// Whether it was drained, or its slot moved. It may have been given up as well.
inline bool IsVacated(const pb::Release& release) {
  return release.given_up_at() == 0 || release.also_vacated();
}

// Adds it if it is missing.
pb::Release& EntryOf(const std::string& name, Releases& releases);

// Keeps the slot map's list of servers that the operator has drained or given up. A recovery waits
// for none of them that was away, so each counts as away only for as long as it is. Spare members
// of etcd enter the list here too, and SeatPlanner keeps their entries.
class ReleaseWatch {
 public:
  ReleaseWatch(const CoordinatorConfig& config, const ReplicaRoster& roster, RecordKeeper& keeper,
               EventLog& event_log, std::vector<pb::Release> given_up);

  // Whether the next commit is the first without some servers.
  bool GivesUp() const { return !given_up_.empty(); }
  // Call just before each commit.
  void RecordGivenUp(Version version);
  // For a word that comes when the job runs already. `version` is its next.
  void GiveUpSilent(const pb::GoOn& consent, Version version);
  bool AreLoggedIn(const pb::LedgerState& ledger) const;
  // Whether etcd holds a change that a round has yet to take to the replicas.
  bool AwaitRound(const pb::LedgerState& ledger) const;
  // Lists those that a ledger of an earlier release shows only in its events.
  void Inherit(const pb::LedgerState& ledger);
  void OnVacate(const pb::MoveRequest& request);
  void Review();

 private:
  void GiveUp(const std::vector<pb::Release>& servers, Version version);
  bool IsServer(const std::string& name) const;
  bool IsSpareMember(const std::string& name) const;
  bool Serves(const std::string& name) const;
  bool IsIncoming(const std::string& name) const;
  bool IsAway(const pb::Release& release) const;

  const CoordinatorConfig& config_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  EventLog& event_log_;
  std::vector<pb::Release> given_up_;
};

}  // namespace paceline

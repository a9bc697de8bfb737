#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// Knows for how long each coordinator, member of etcd and shard has been amiss, as far as the
// active coordinator has seen. It says when one more loss would stop a job on several hosts.
class Exposure {
 public:
  Exposure(const CoordinatorConfig& config, CoordinatorHost& host, const ReplicaRoster& roster,
           const RecordKeeper& keeper);

  void OnStandbyBeat(Peer from) { worked_[from] = host_.Now(); }
  void Review();
  // A sentence for each role that has nothing to spare, and had once.
  std::vector<std::string> Warnings() const;

  // Since a coordinator was heard, or a seated member of etcd was seen to have a vote. For one
  // that never was, since it was first watched.
  Duration Absence(const pb::Node& node) const;
  bool HasJustWorked(const pb::Node& node) const;
  // Both by the coordinators on its host.
  bool HearsHostOf(const pb::Node& node) const;
  bool HasLostHostOf(const pb::Node& node) const;
  // None if no coordinator is there.
  std::optional<Duration> AbsenceOfHostOf(const pb::Node& node) const;
  // How long a machine may be away before it is replaced. In an outage all are silent, and they do
  // not return at one instant. So nobody is replaced in one, nor for as long again afterwards.
  Duration ReviewPatience(Duration replace_timeout);

 private:
  std::string OfEtcd() const;
  std::string OfCoordinators() const;
  std::string OfShards() const;

  const CoordinatorConfig& config_;
  CoordinatorHost& host_;
  const ReplicaRoster& roster_;
  const RecordKeeper& keeper_;
  const Time began_;
  const bool is_on_one_host_;
  Time patience_reviewed_ = began_;
  Time last_well_ = began_;
  Time excused_until_ = began_;
  std::map<Peer, Time> worked_;
  std::map<Peer, Time> stood_by_;  // When each member of etcd was last seen to be a spare.
  std::vector<Time> had_slack_;    // By shard: when it last could have lost a replica.
};

}  // namespace paceline

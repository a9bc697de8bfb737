#pragma once

#include <map>
#include <string>

#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// A majority of each shard's replicas is enough to go on from only while the commit record vouches
// for them. If the record is empty or old, the only good copy may be on any replica, so all must
// answer. And if none holds anything, that alone does not make the job a new one.
class RollCall {
 public:
  using Replies = std::map<Peer, pb::PromiseReply>;

  RollCall(const CoordinatorConfig& config, RoundId recorded, const ReplicaRoster& roster,
           const Replies& replies)
      : config_(config), recorded_(recorded), roster_(roster), replies_(replies) {}

  void Allow(pb::GoOn consent) { consent_ = std::move(consent); }
  // What the job must wait for before it goes on from these replies. Empty if nothing.
  std::string Objection() const;
  // The job was founded, and no copy of it is left.
  bool JobIsLost() const;

 private:
  bool RecordVouches() const;
  bool HasMajorityWithData(uint32_t shard) const;
  std::vector<const pb::Node*> Awaited() const;
  bool AllAreEmpty() const;
  pb::PromiseReply::Founding Founding() const;

  const CoordinatorConfig& config_;
  const RoundId recorded_;
  const ReplicaRoster& roster_;
  const Replies& replies_;
  pb::GoOn consent_;
};

}  // namespace paceline

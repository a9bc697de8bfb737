#pragma once

#include "core/protocol/coordinator/primaries.h"
#include "core/protocol/timing/workers.h"

namespace paceline {

// What a longer round would save. Each round sends and logs a sum on every replica, and rows that
// two rounds share would be in one sum once.
class RoundSavings {
 public:
  RoundSavings(const ReplicaRoster& roster, const Primaries& primaries)
      : roster_(roster), primaries_(primaries) {}

  void OnCommit(const pb::Manifest& manifest);
  // For how long steps may wait, for the bytes that one round fewer would spare each replica.
  Duration WorthWaiting(Time now) const;
  // Long rounds use up the bound, which a fleet that reaches the gate needs for its laggards.
  void OnWorkerAtGate(Time now) { hurry_until_ = now + timing::kShortRoundsAfterGate; }

 private:
  const ReplicaRoster& roster_;
  const Primaries& primaries_;
  Time hurry_until_;
  std::optional<uint64_t> pushed_so_far_;
  // Fading sums over the last few rounds.
  double rounds_ = 0;
  double delta_bytes_ = 0;
  double pushed_bytes_ = 0;
};

}  // namespace paceline

#pragma once

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "core/model/summer.h"
#include "core/protocol/flow/round_cost.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/replica/replica_host.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {

// The sum of a primary's next round, and perhaps that of its last in case it is abandoned. The work
// is done in order on the sum lane, and this knows what they will hold once it has caught up.
class RunningSum {
 public:
  RunningSum(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger);

  bool Holds(StagingKey key) const { return open_.contains(key) || sealed_.contains(key); }
  // `slice_of` is asked for each one that is not held yet, and may give null.
  void Add(std::span<const StagingKey> keys,
           const std::function<const Payload*(StagingKey)>& slice_of);
  // Keeps what lies within these sorted keys, all in the open sum.
  void RestrictTo(std::span<const StagingKey> keys);
  // Forgets the sum that holds this.
  void Spoil(StagingKey key);
  // Gives `use` the open sum, on the lane, and starts another.
  void Finish(bool keep, std::function<void(Payload)> use, std::function<void()> done);
  // Gives the size of the larger sum, and the cost of both with one more slice, once all that was
  // added is in.
  void Measure(std::function<void(size_t bytes, RoundCost cost)> done, Payload slice = {});

 private:
  void ForgetOpen();
  void ForgetSealed();

  ReplicaHost& host_;
  const Ledger& ledger_;
  std::set<StagingKey> open_;
  std::set<StagingKey> sealed_;
  // Used on the lane only.
  Summer summer_;
  Payload sealed_sum_;
};

}  // namespace paceline

#pragma once

#include <map>
#include <set>
#include <string>

#include "core/protocol/ledger/ledger.h"
#include "sim/world/world.h"

namespace paceline::sim {

// Judges the divisor of each round's examples. With even batches its two limits meet in a steady
// fleet. The ledger tells it only at which turn a name begins, or goes on after a pass or a rest.
class WeightOracle {
 public:
  explicit WeightOracle(World& world) : world_(world) {}

  void BeforeCommit(const pb::Manifest& manifest, const Ledger& ledger);
  void AfterCommit(const pb::Manifest& manifest, const Ledger& ledger, const RoundEffect& effect);

 private:
  World& world_;
  std::map<MemberId, std::string> names_;
  std::map<MemberId, int64_t> trained_at_;  // In milliseconds of the job.
  std::map<std::string, uint64_t> next_turns_;
  std::map<uint64_t, size_t> trainers_by_turn_;
  size_t trainers_ = 0;      // That surely count in this round.
  size_t most_members_ = 0;  // That were there, or were declared.
  std::set<uint64_t> batches_;
  // Whether a step has been trained outside lockstep. Only another history is asked for that.
  bool has_run_apart_ = false;
  RoundId last_round_ = 0;
};

}  // namespace paceline::sim

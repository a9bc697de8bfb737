#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/protocol/client/membership.h"
#include "core/protocol/ledger/ledger.h"
#include "sim/world/world.h"

namespace paceline::sim {

// Judges each passing of a barrier by what the workers' own code has done. The rounds only tell it
// who was given up or replaced.
class BarrierOracle {
 public:
  explicit BarrierOracle(World& world) : world_(world) {}

  // `last_step` is the worker's latest push, or null.
  void OnReach(Peer worker, const std::string& barrier, uint64_t number,
               std::shared_ptr<const StepFate> last_step);
  void OnPass(Peer worker, const std::string& barrier);
  void OnLeave(Peer worker);
  // Before the round is applied.
  void OnCommit(const pb::Manifest& manifest, const Ledger& ledger);

  uint64_t highest_passed() const { return highest_passed_; }

 private:
  struct Place {
    uint64_t number = 0;
    Duration came_at{};
    Duration named_at = Duration::max();  // When its first call returned.
    std::map<uint64_t, std::shared_ptr<const StepFate>> last_steps;  // By number.
  };

  World& world_;
  std::map<std::string, std::map<Peer, Place>> barriers_;
  std::map<Peer, Duration> excused_until_;
  uint64_t highest_passed_ = 0;
};

}  // namespace paceline::sim

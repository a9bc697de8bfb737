#include "testing/chaos/episodes.h"

#include <algorithm>

#include "core/base/hash.h"

namespace paceline::chaos {
namespace {

constexpr uint64_t kMostFaults = 3;
// From too short to notice to well past every failure timeout.
constexpr double kLongestSeconds = 2;
constexpr double kLongestStaggerSeconds = 0.5;

// What the promises cover: one lost disk at a time. A power cut leaves nothing to add.
bool CanJoin(const Episode& episode, const FaultSpec& fault) {
  return fault.kind != FaultKind::kPowerCut &&
         std::ranges::none_of(episode.faults, [&](const FaultSpec& other) {
           return other.kind == FaultKind::kPowerCut ||
                  (LosesDisk(other.kind) && LosesDisk(fault.kind));
         });
}

}  // namespace

Dealer::Dealer(uint64_t seed, uint32_t shards, uint32_t workers, bool partitions)
    : random_(seed), shards_(shards), workers_(workers), every_fault_{{FaultKind::kPowerCut}} {
  for (uint8_t kind = 0; kind < static_cast<uint8_t>(FaultKind::kPowerCut); ++kind) {
    for (uint8_t victim = 0; victim <= static_cast<uint8_t>(Victim::kWorker); ++victim) {
      const FaultSpec fault = {static_cast<FaultKind>(kind), static_cast<Victim>(victim)};
      if (CanSuffer(fault.victim, fault.kind) && (partitions || !IsPartition(fault.kind))) {
        every_fault_.push_back(fault);
      }
    }
  }
}

FaultSpec Dealer::Aim(FaultSpec fault) {
  fault.shard = random_() % shards_;
  fault.index = random_() % workers_;
  return fault;
}

Episode Dealer::Next() {
  if (deck_.empty()) {
    deck_ = every_fault_;
    std::ranges::shuffle(deck_, random_);
  }
  Episode episode = {{Aim(deck_.back())},
                     kLongestStaggerSeconds * UnitInterval(random_()),
                     kLongestSeconds * UnitInterval(random_())};
  deck_.pop_back();
  for (uint64_t extra = random_() % kMostFaults; extra > 0; --extra) {
    const FaultSpec fault = Aim(every_fault_[random_() % every_fault_.size()]);
    if (CanJoin(episode, fault)) episode.faults.push_back(fault);
  }
  return episode;
}

}  // namespace paceline::chaos

#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "testing/faults/fault.h"

namespace paceline::chaos {

// A few faults that overlap, after which the job must recover by itself.
struct Episode {
  std::vector<FaultSpec> faults;
  double stagger_seconds = 0;  // From one fault to the next.
  double seconds = 0;          // From the last fault to the repairs.
};

// Deals episodes from a seed. Their first faults go through a shuffled deck of every kind and
// victim, so a long enough run meets them all.
class Dealer {
 public:
  Dealer(uint64_t seed, uint32_t shards, uint32_t workers, bool partitions);

  Episode Next();
  size_t deck_size() const { return every_fault_.size(); }

 private:
  FaultSpec Aim(FaultSpec fault);

  std::mt19937_64 random_;
  uint32_t shards_;
  uint32_t workers_;
  std::vector<FaultSpec> every_fault_;
  std::vector<FaultSpec> deck_;
};

}  // namespace paceline::chaos

#pragma once

#include <cstdint>
#include <ostream>
#include <string>
#include <vector>

#include "sim/world/world.h"

namespace paceline::sim {

struct Findings {
  std::vector<std::string> failures;  // Each names its seed.
  Counts counts;
  uint64_t seeds = 0;
};

// From this seed on, the workers also meet at barriers.
constexpr uint64_t kFirstSeedWithBarriers = 1'000'000'000;
// From this one on, they make their calls in any legal order.
constexpr uint64_t kFirstWanderingSeed = 2'000'000'000;
// From this one on, the job is resharded too. Its workers are of any of those kinds.
constexpr uint64_t kFirstReshardingSeed = 3'000'000'000;

// One random job under random faults. The same seed always gives the same run.
Findings RunSeed(uint64_t seed, std::ostream* trace = nullptr);

// Shares the seeds out among threads, and stops early after `max_failures`.
Findings RunSeeds(uint64_t first, uint64_t count, unsigned threads, size_t max_failures);

}  // namespace paceline::sim

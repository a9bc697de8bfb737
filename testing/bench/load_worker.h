#pragma once

#include <cstdint>

#include "testing/bench/plan.h"

namespace paceline::bench {

// Runs the workers of one process, from this machine's worker `first` on, until they are stopped.
// A worker's failure ends the process.
void RunLoadWorkers(const Plan& plan, uint32_t first);

}  // namespace paceline::bench

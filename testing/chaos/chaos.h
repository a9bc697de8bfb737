#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "testing/bench/trial.h"

namespace paceline::chaos {

// Injects seeded faults and mode switches until the scenario's time is up. After each episode every
// node must be back and every worker must get a step saved, or the trial has a problem.
void Play(bench::Trial& trial, bool partitions, const std::function<void(const std::string&)>& say);

}  // namespace paceline::chaos

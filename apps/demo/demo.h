#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "apps/train/fleet.h"
#include "apps/train/scorer.h"

namespace paceline {

struct DemoOptions {
  // Fits this machine.
  DemoOptions();

  uint32_t workers;
  uint32_t shards;
  double seconds = 40;  // Of training, if nobody ever waited.
  uint64_t seed = 0;
};

struct DemoPhase {
  std::string mode;
  int64_t boundary = 0;
  double seconds = 0;
  uint64_t examples = 0;
  double goodput = 0;
  double read_age = 0;
  Scores held_out;
};

struct DemoReport {
  uint64_t violations() const { return totals.miscounted_steps + miscounted_examples; }

  double first_log_loss = 0;
  std::vector<DemoPhase> phases;
  std::string killed_primary;
  std::string new_primary;
  FleetTotals totals;
  uint64_t miscounted_examples = 0;
};

// Starts a cluster in a temporary folder, and trains one pass with laggards: a third each in
// lockstep, under bound 3 and in async, with a primary killed half-way. Tells what it does on
// standard error. Throws Interrupted soon after `interrupted` says so. Leaves nothing behind.
DemoReport RunDemo(const DemoOptions& options, const std::function<bool()>& interrupted);

}  // namespace paceline

// What a benchmark runs. `paceline bench --help` describes every field.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "admin/local_cluster/local_cluster.h"
#include "paceline/paceline.h"
#include "testing/bench/hosts.h"
#include "testing/faults/fault.h"
#include "testing/laggards/slow_spells.h"

namespace paceline::bench {

struct TableLoad {
  std::string name;
  uint32_t dim = 0;   // 0 for a dense table.
  uint64_t size = 0;  // A dense table's floats, or the rows that a sparse one's keys come from.
  uint64_t keys = 0;  // Distinct keys in a step.
  double skew = 0;    // Zipf's exponent.
  Optimizer optimizer;
  bool hashed_keys = true;  // Or else row numbers, scrambled.
  bool real_gradients = false;

  uint64_t StepBytes() const;
};

// Times are seconds since the workers started, warm-up included.
struct TimedFault {
  FaultSpec spec;
  double at = 0;
  double seconds = 0;
};

struct TimedSwitch {
  double at = 0;
  BoundRange bound = 0;
};

struct Scenario {
  std::string name;
  std::string text;  // As TOML, with any changes made.

  ClusterShape cluster;
  std::optional<HostsOptions> hosts;
  uint32_t workers = 8;
  uint32_t workers_per_process = 25;
  uint32_t workers_per_host = 0;  // If set, so many make a named host group.
  double warmup = 3;
  double seconds = 10;
  double patience = 120;  // Seconds for the workers to finish, and again for the audit.
  double gap_limit = 0;   // If set, a longer time with no acknowledgement fails the run.
  uint64_t seed = 1;

  double step_seconds = 0;  // 0 is flat out.
  double step_spread = 0;   // The standard deviation of a step's time, over its mean.
  uint64_t examples = 512;
  uint32_t micro_batches = 16;
  uint32_t key_sets = 4;  // 0 for new keys at every step.
  uint32_t marked_shards = Job::kMaxShards;
  bool host_groups = true;
  bool observers = false;
  bool catch_up = true;
  bool trim = false;
  bool closed_loop = false;
  bool stagger = false;
  bool read_tables = true;
  bool cached_reads = false;
  bool previews = false;
  bool prefetch = false;
  Bits bits = Bits::k32;
  bool lend = false;
  bool ordered_keys = false;

  SlowSpellOptions slow = {.share = 0};
  std::vector<TableLoad> tables;
  std::vector<TimedFault> faults;
  std::vector<TimedSwitch> switches;

  uint64_t StepBytes() const;
};

std::vector<std::string> BuiltInScenarios();

// `source` is a built-in name or a file. Each change is like "workers=64" or "slow.share=0.1".
Scenario LoadScenario(const std::string& source, const std::vector<std::string>& changes = {});
Scenario ParseScenario(const std::string& name, std::string_view text,
                       const std::vector<std::string>& changes = {});

}  // namespace paceline::bench

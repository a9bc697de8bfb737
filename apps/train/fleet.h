#pragma once

#include <cstdint>
#include <memory>

#include "admin/process/process_fleet.h"
#include "apps/train/click_log.h"
#include "apps/train/train_options.h"

namespace paceline {

// What the workers have done since they started together.
struct FleetTotals {
  double seconds = 0;  // Stops when the last example is saved.
  uint64_t examples = 0;
  uint64_t steps = 0;
  uint64_t dropped_steps = 0;
  uint64_t miscounted_steps = 0;
  uint64_t reads = 0;
  int64_t read_age = 0;
  bool stopped = false;
};

double MeanReadAge(const FleetTotals& from, const FleetTotals& to);
// Acknowledged examples over those that the slow spells allow if nobody waits. Needs padded steps.
double Goodput(const TrainOptions& options, const FleetTotals& from, const FleetTotals& to);

// Worker processes that train one model. They are forked, so make the fleet before this process
// opens a connection of its own. They end with the fleet, or with the thread that made it.
class Fleet {
 public:
  // Returns once every worker has joined the job.
  Fleet(const ClickLog& log, const TrainOptions& options);

  // False once all have finished. Throws if a worker met an error, or if all were killed; the
  // share of a killed worker goes to the others.
  bool Running();
  FleetTotals totals() const;

 private:
  struct Shared;

  int RunWorker(const ClickLog& log, const TrainOptions& options, uint32_t index);

  std::shared_ptr<Shared> shared_;
  ProcessFleet processes_;
};

}  // namespace paceline

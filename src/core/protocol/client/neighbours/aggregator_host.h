#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "core/base/parallel.h"
#include "core/base/time.h"

namespace paceline {

// While an aggregator is late, that of the next rank stands in.
constexpr size_t kAggregatorRanks = 3;

// What the worker that serves its host's neighbours needs, besides a Host. `done` and `event` run
// as any other call to the session does.
class AggregatorHost {
 public:
  virtual ~AggregatorHost() = default;

  // Runs `work` beside the session and other work.
  virtual void Run(std::function<void()> work, std::function<void()> done) = 0;
  // A worker that has joined no group has no timer, and must make do with its ticks.
  virtual void Schedule(Duration delay, std::function<void()> event) = 0;
  // Finds or becomes the aggregator of each of so many ranks, from now on.
  virtual void SeekAggregators(size_t ranks) = 0;
  virtual Parallel parallel() { return RunInTurn; }
  // Where a payload for neighbours must lie. Null if anywhere will do.
  virtual BufferSource* shared_memory() { return nullptr; }
};

}  // namespace paceline

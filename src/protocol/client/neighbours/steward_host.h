#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/time.h"

namespace paceline {

// What the worker that serves its host's neighbours needs, besides a Host. `done` and `event` run
// as any other call to the session does.
class StewardHost {
 public:
  virtual ~StewardHost() = default;

  // Runs `work` beside the session and other work.
  virtual void Run(std::function<void()> work, std::function<void()> done) = 0;
  virtual void Schedule(Duration delay, std::function<void()> event) = 0;
  virtual Parallel parallel() { return RunInTurn; }
  // Where a payload for neighbours must lie. Null if anywhere will do.
  virtual BufferSource* shared_memory() { return nullptr; }
};

}  // namespace paceline

#pragma once

#include <array>
#include <optional>

#include "core/base/time.h"

namespace paceline {

// Times a worker's steps, and tells it when to trim one to the fleet's pace.
class StepTimer {
 public:
  void Begin(Time now, bool lockstep);
  void OnRead(Time now);
  bool OutOfTime(Time now, float pace_seconds);
  // `done` is the part of the step's work that was done, as far as we know. Returns its length.
  // A step that is dropped does not count as its last cycle.
  Duration End(Time now, double done, bool counts = true);

  // Input is the time from a push until the next step is asked for, less any spent waiting for the
  // job. EndInput returns it once.
  Duration EndInput(Time now);
  void OnBlocked(Duration blocked);
  // The time from now is neither input nor, until Resume, part of an open step.
  void Suspend(Time now);
  Duration Resume(Time now);  // Returns the time away.

  // What a whole step takes this worker, trimmed or not. The fleet's pace is the median of these,
  // so trimming cannot shrink it.
  float whole_step_seconds() const { return static_cast<float>(ToSeconds(whole_step_)); }
  // The same with its input.
  float cycle_seconds() const { return static_cast<float>(ToSeconds(cycle_)); }
  // The second longest of its latest cycles, saved or not. So one stall or outage does not pass for
  // its pace, and nor do some short batches. See journal/a-workers-own-pace.md.
  float usual_seconds() const { return static_cast<float>(ToSeconds(usual_)); }

 private:
  void NoteCycle(Duration cycle, bool counts);

  Time begun_;
  bool lockstep_ = false;
  std::optional<Time> micro_batch_begun_;
  Duration micro_batch_{};
  bool trimmed_ = false;
  Duration whole_step_{};
  std::optional<Time> suspended_;
  std::optional<Time> input_since_;
  Duration input_{};
  Duration cycle_{};
  std::array<Duration, 8> latest_{};
  size_t cycles_ = 0;
  Duration usual_{};
};

}  // namespace paceline

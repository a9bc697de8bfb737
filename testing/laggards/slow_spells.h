#pragma once

#include <cstdint>

namespace paceline {

struct SlowSpellOptions {
  double share = 0.05;        // Of the racks. Unless it is 0, at least one is always slow.
  double factor = 3;          // How many times longer a slow worker's work takes.
  double spell_seconds = 30;  // The mean; lengths run from 0 to twice this. Infinite is permanent.
  bool heavy_tailed = false;  // Each spell draws its factor from a Pareto law with that mean.
  uint32_t rack = 1;          // Consecutive workers that slow down together.
  uint64_t seed = 0;
};

// Who is slow when, as a pure function of the seed. Racks form groups of about 1 / share, and one
// rack of each group is slow at any moment. Times are seconds since the run began, and work is in
// seconds at full speed.
class SlowSpells {
 public:
  // Throws InvalidArgument, naming the option at fault.
  SlowSpells(const SlowSpellOptions& options, uint32_t workers);

  // 1 at full speed.
  double SlowdownAt(uint32_t worker, double time) const;
  double FinishTime(uint32_t worker, double start, double work) const;
  // What the whole fleet gets done if nobody ever waits: the denominator of goodput.
  double IdealWork(double from, double to) const { return IdealWork(from, to, 0, workers_); }
  // The same for `count` workers from `first` on.
  double IdealWork(double from, double to, uint32_t first, uint32_t count) const;

 private:
  struct Stretch {
    double slowdown;
    double end;
  };
  Stretch StretchAt(uint32_t worker, double time) const;

  SlowSpellOptions options_;
  uint32_t workers_;
  uint32_t racks_ = 0;
  uint32_t groups_ = 0;
};

}  // namespace paceline

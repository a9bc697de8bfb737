#pragma once

#include <cstdint>
#include <thread>

#include "core/base/time.h"
#include "testing/laggards/slow_spells.h"

namespace paceline {

// Stands in for a heavy model: makes one worker's compute last as long as the slow spells say.
// Real compute done meanwhile counts towards the time, and late wake-ups do not add up.
class PaddedWork {
 public:
  // The part of a whole batch's compute that trimming does not save.
  static constexpr double kFixedShare = 0.1;

  // `epoch` is the spells' time 0, and `step_seconds` a whole batch's compute at full speed.
  PaddedWork(const SlowSpells& spells, uint32_t worker, Time epoch, double step_seconds)
      : spells_(spells), worker_(worker), epoch_(epoch), step_seconds_(step_seconds) {}

  // Call when a step's compute begins, after its read. Charges the fixed cost without sleeping.
  void BeginStep() {
    due_ = ToSeconds(std::chrono::steady_clock::now() - epoch_);
    Charge(kFixedShare);
  }

  // Sleeps until a further `batch_share` of a whole batch is done.
  void Finish(double batch_share) { std::this_thread::sleep_until(DueAfter(batch_share)); }

  // The same, for a caller that does the sleeping.
  Time DueAfter(double batch_share) {
    Charge((1 - kFixedShare) * batch_share);
    return epoch_ + FromSeconds(due_);
  }

 private:
  void Charge(double step_share) {
    due_ = spells_.FinishTime(worker_, due_, step_share * step_seconds_);
  }

  SlowSpells spells_;
  uint32_t worker_;
  Time epoch_;
  double step_seconds_;
  double due_ = 0;
};

}  // namespace paceline

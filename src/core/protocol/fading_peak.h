#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace paceline {

// The longest of recent durations. Each counts half as much after every half-life.
class FadingPeak {
 public:
  explicit FadingPeak(Duration half_life) : half_life_(half_life) {}

  void Add(Duration sample, Time now) {
    if (sample < at(now)) return;
    peak_ = sample;
    since_ = now;
  }
  Duration at(Time now) const {
    constexpr int64_t kAllGone = 62;
    return peak_ / (int64_t{1} << std::clamp<int64_t>((now - since_) / half_life_, 0, kAllGone));
  }

 private:
  Duration half_life_;
  Duration peak_{};
  Time since_;
};

}  // namespace paceline

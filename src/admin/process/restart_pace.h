#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace paceline {

// A process that keeps dying is restarted ever less often.
class RestartPace {
 public:
  static constexpr Duration kShortestPause = 250ms;

  bool IsDue() const { return Time::clock::now() >= last_start_ + pause_; }

  void NoteStart() {
    const bool ran_a_while = Time::clock::now() > last_start_ + 2 * kLongestPause;
    pause_ = ran_a_while ? kShortestPause : std::min(2 * pause_, kLongestPause);
    last_start_ = Time::clock::now();
  }

 private:
  static constexpr Duration kLongestPause = 30s;

  Time last_start_;
  Duration pause_ = kShortestPause;
};

}  // namespace paceline

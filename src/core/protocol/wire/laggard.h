#pragma once

namespace paceline {

// A pace of 0 means that there is no fleet to fall behind.
inline bool IsLaggard(float step_seconds, float pace_seconds) {
  constexpr float kLaggardPace = 1.5;
  return pace_seconds > 0 && step_seconds > kLaggardPace * pace_seconds;
}

}  // namespace paceline

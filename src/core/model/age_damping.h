#pragma once

#include <algorithm>
#include <cmath>

namespace paceline {

// The factor on the learning rate for a round that is `share` of a clock, whose reads missed `age`
// clocks of updates, in a table that has been trained for `clocks`.
//
// What hurts is how far the weights moved while the gradient was on its way. They move fastest in a
// young table, and faster still in short rounds, so there even a small age is damped hard. That
// fades, and then only ages past those of ordinary fresh reads are damped.
//
// It must be exactly 1 at age 0, and use only + - * / and sqrt, which every CPU rounds alike.
inline double AgeDamping(double age, double share, double clocks) {
  constexpr double kYouthPerAge = 8;
  constexpr double kFreeAge = 2;
  age = std::max(age, 0.0);
  const double youth = kYouthPerAge * age / std::sqrt(std::sqrt(share));
  const double lasting = std::sqrt((1 + kFreeAge) / (1 + std::max(age, kFreeAge)));
  return lasting / (1 + youth / (1 + clocks));
}

// A further factor for sparse tables. In their first clocks the hottest rows all take full steps in
// one direction, and with old gradients they overshoot so far that a tower's units die.
inline double YoungRowsDamping(double age, double clocks) {
  constexpr double kDampingPerSquaredAge = 10;
  constexpr double kYoungClocks = 20;
  constexpr double kOldestCounted = 1.5;
  age = std::clamp(age, 0.0, kOldestCounted);
  const double maturity = 1 + (clocks / kYoungClocks) * (clocks / kYoungClocks);
  return 1 / (1 + kDampingPerSquaredAge * age * age / maturity);
}

// An old gradient feeds the swings that momentum would otherwise damp. So a gradient moves
// the weights as far at once as ever, but spreads the rest over 1 + lead times as many clocks.
inline double MomentumLead(double age) {
  constexpr double kLeadPerAge = 2;
  constexpr double kOldestLed = 1.5;
  return kLeadPerAge * std::clamp(age, 0.0, kOldestLed);
}

}  // namespace paceline

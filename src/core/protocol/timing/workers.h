// When rounds are sealed, and when a worker is silent. coordinator/verdict.cc has the patience.
#pragma once

#include "core/base/time.h"

namespace paceline::timing {

// Sealing.
inline constexpr Duration kShortestRoundDelay = 50ms;
inline constexpr Duration kShortRoundsAfterGate = 5s;
inline constexpr int kCommitsPerLongestRound = 20;  // While the links are full.

// A worker stops waiting for a quorum after this many of its own steps, or this long, unless the
// coordinator has said that quorums take longer.
inline constexpr int kCyclesToAwaitQuorum = 2;
inline constexpr Duration kLeastWaitForQuorum = 2 * kShortestRoundDelay;

// Silence.
inline constexpr Duration kUsualWorkerSilence = 150ms;  // Between two heartbeats.
inline constexpr Duration kWorkerTakeoverGrace = 1s;    // To find a new coordinator.
inline constexpr Duration kLongestSharedDelay = 1500ms;
// In an overload the unluckiest worker is about twice as late as the median one.
inline constexpr int kAllowancePerSharedDelay = 3;
inline constexpr int kSilencesToFade = 4;
inline constexpr Duration kClientAbsentAfter = 2s;
inline constexpr Duration kClientForgottenAfter = 10s;
static_assert(kUsualWorkerSilence + kLongestSharedDelay < kClientAbsentAfter);
static_assert(kClientAbsentAfter < kClientForgottenAfter);

// Added to a step's deadline, so that a timer's noise trims nothing.
inline constexpr Duration kTrimJitter = 2ms;

}  // namespace paceline::timing

// When rounds are sealed, and how long the fleet waits for a worker.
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

// A worker that others wait for. Cycles are the fleet's median step with its input. Parking loses
// nothing, so it comes sooner than dropping a step.
// A step that takes this many of the fleet's cycles, or of its worker's own, has not stalled.
inline constexpr int kCyclesOfALaggard = 3;
inline constexpr int kCyclesToPark = 4;
inline constexpr int kCyclesToPassOver = 6;
inline constexpr int kStepsToBeStuck = 20;
// Each retry of a batch gets this many times as long as the try before it could have had.
inline constexpr int kRetryGrowth = 4;
// A worker that only reads or uploads gets this many times as long.
inline constexpr int kPatienceInTransit = 10;
inline constexpr Duration kLeastWaitToPark = 200ms;
inline constexpr Duration kLeastWaitToPassOver = 500ms;
// For a step that no loop would redo, and between the steps of a loop that skips no clock. It is
// under a twentieth of a minute.
inline constexpr Duration kLeastWaitToSurprise = 2s;
static_assert(kCyclesOfALaggard < kCyclesToPark && kCyclesToPark < kCyclesToPassOver &&
              kCyclesToPassOver < kStepsToBeStuck);
static_assert(kUsualWorkerSilence < kLeastWaitToPark && kLeastWaitToPark < kLeastWaitToPassOver &&
              kLeastWaitToPassOver < kLeastWaitToSurprise);

// A worker that holds the fleet again and again is kept out for longer each time.
inline constexpr Duration kFirstKeepOut = 2s;
inline constexpr int kKeepOutGrowth = 4;
inline constexpr Duration kLongestKeepOut = 30s;
inline constexpr Duration kWorkerStrikeLifetime = 2 * kLongestKeepOut;

// Added to a step's deadline, so that a timer's noise trims nothing.
inline constexpr Duration kTrimJitter = 2ms;

}  // namespace paceline::timing

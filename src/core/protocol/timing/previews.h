// How long each stage of the fast lane waits. All are parts of the quorum's longest wait, so that
// an earlier stage gives up in time for the next.
#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace paceline::timing {

inline constexpr float kPrimaryWaitsForHints = 0.25F;
inline constexpr float kRelayWaitsForShards = 0.375F;
inline constexpr float kWorkerWaitsForRelay = 0.5F;
static_assert(kPrimaryWaitsForHints < kRelayWaitsForShards &&
              kRelayWaitsForShards < kWorkerWaitsForRelay);

// Once half of the shards have answered, the rest are late after so many times as long.
inline constexpr int kSlowestShardPerMedian = 3;
inline constexpr Duration kLeastShardWait = 50ms;

// Seconds that came over the wire.
inline Duration PatienceFrom(float seconds) {
  constexpr float kLongest = 60;
  return FromSeconds(seconds > 0 ? std::min(seconds, kLongest) : 0);
}

}  // namespace paceline::timing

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

// Of so many shards, one's last preview may stand in for it. When no more than those lack, they get
// a part of the time that the others took. See journal/late-shards.md.
inline constexpr uint32_t kShardsPerOlderPart = 8;
inline constexpr int kWaitPerGrace = 4;
inline constexpr Duration kLeastShardGrace = 4ms;

// A relay's requests share the packets of its host's hints, if those are summed within this.
inline constexpr Duration kRequestsWaitForHints = 20ms;

// Seconds that came over the wire.
inline Duration PatienceFrom(float seconds) {
  constexpr float kLongest = 60;
  return FromSeconds(seconds > 0 ? std::min(seconds, kLongest) : 0);
}

}  // namespace paceline::timing

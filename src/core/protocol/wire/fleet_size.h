#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/time.h"

namespace paceline {

// Among so many workers, some are always late, and their packets cost the coordinator much.
inline constexpr uint32_t kCrowd = 64;
inline constexpr int64_t kFullSpeedWorkers = 1000;
inline constexpr int64_t kFullSpeedShards = 64;

// In a large fleet, news that holds nobody up waits for the worker's next heartbeat.
inline bool IsLargeFleet(size_t live_workers) { return live_workers > kFullSpeedWorkers; }

// Past a thousand workers, heartbeats slow down in proportion, and so does every timeout that is
// measured in heartbeats. That keeps their total at the coordinator fixed, also during an outage.
inline Duration ForFleet(Duration time, size_t live_workers) {
  return time * std::max(static_cast<int64_t>(live_workers), kFullSpeedWorkers) / kFullSpeedWorkers;
}

// The same for a coordinator's greetings to the replicas, and for how long they wait for one.
inline Duration ForShards(Duration time, int64_t shards) {
  return time * std::max(shards, kFullSpeedShards) / kFullSpeedShards;
}

}  // namespace paceline

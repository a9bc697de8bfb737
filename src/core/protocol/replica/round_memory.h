// How much of a replica's memory rounds may take. A Room's memory is the tables' half of it.
#pragma once

#include <algorithm>

#include "core/protocol/replica/replica_host.h"

namespace paceline {

inline size_t EighthOfMemory(const pb::Capacity& capacity) {
  return capacity.has_memory() ? capacity.memory() / 4 : SIZE_MAX / 2;
}

// Rounds that have yet to be logged, or to be applied. Past this, a backup skips new ones.
inline size_t MostQueuedBytes(const ReplicaConfig& config, const pb::Capacity& capacity) {
  return std::min(config.max_backlog_bytes, EighthOfMemory(capacity));
}

// Applied rounds, while no peer is known to need them.
inline size_t UsuallyKeptBytes(const ReplicaConfig& config, size_t table_bytes,
                               const pb::Capacity& capacity) {
  return std::min(std::clamp(table_bytes, config.min_recent_bytes, config.max_recent_bytes),
                  EighthOfMemory(capacity));
}

// The same for a peer that lags, with half of what tables and pins leave unused. One that takes
// bytes faster than the job writes them falls behind by less than the tables' size while it
// downloads them, and as much again while it saves them.
inline size_t MostKeptBytes(const ReplicaConfig& config, size_t table_bytes, size_t pinned_bytes,
                            const pb::Capacity& capacity) {
  const size_t unused = capacity.memory() - std::min(capacity.memory(), table_bytes + pinned_bytes);
  return std::min(std::max(config.max_recent_bytes, 2 * table_bytes),
                  EighthOfMemory(capacity) + unused / 2);
}

}  // namespace paceline

#include "protocol/coordinator/capacity_watch.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/room.h"

namespace paceline {

CapacityWatch::CapacityWatch(const ReplicaRoster& roster, Notebook& notebook)
    : roster_(roster), notebook_(notebook), shards_(roster.shards()) {
  Review();
}

void CapacityWatch::Review() {
  free_bytes_ = UINT64_MAX;
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    shard.room = roster_.RoomOf(index);
    const uint64_t bytes = roster_.TableBytes(index);
    free_bytes_ = std::min(free_bytes_, std::max(LimitOf(shard.room), bytes) - bytes);
    // With a margin, so that a shard that hovers at the mark is reported once.
    if (!IsNearlyFull(bytes + bytes / 10, shard.room)) shard.nearly_full = false;
    if (IsNearlyFull(bytes, shard.room) && !std::exchange(shard.nearly_full, true)) {
      notebook_.Note("capacity", DescribeFill(index, bytes, shard.room));
    }
  }
}

}  // namespace paceline

#include "core/protocol/coordinator/capacity_watch.h"

#include <algorithm>
#include <utility>

#include "core/protocol/wire/room.h"

namespace paceline {

CapacityWatch::CapacityWatch(const ReplicaRoster& roster, Notebook& notebook)
    : roster_(roster), notebook_(notebook), shards_(roster.shards()) {
  Review();
}

void CapacityWatch::Review() {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    shard.room = roster_.RoomOf(index);
    const uint64_t bytes = roster_.TableBytes(index);
    // With a margin, so that a shard that hovers at the mark is reported once.
    if (!IsNearlyFull(bytes + bytes / 10, shard.room)) shard.nearly_full = false;
    if (IsNearlyFull(bytes, shard.room) && !std::exchange(shard.nearly_full, true)) {
      notebook_.Note("capacity", DescribeFill(index, bytes, shard.room));
    }
  }
}

uint64_t CapacityWatch::RoomBytes() const {
  uint64_t room = UINT64_MAX;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    room = std::min(room, LimitOf(roster_.RoomOf(shard)));
  }
  return room;
}

uint64_t CapacityWatch::FreeBytes(const Ledger& ledger) const {
  uint64_t free = UINT64_MAX;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto version = [](const ReplicaRoster::Seat& seat) {
      return seat.beat.applied_version();
    };
    const pb::ReplicaBeat& newest =
        std::ranges::max_element(roster_.seats(shard), {}, version)->beat;
    const uint64_t bytes =
        newest.totals().table_bytes() + ledger.DenseBytesDeclaredAfter(newest.applied_version());
    free = std::min(free, std::max(LimitOf(roster_.RoomOf(shard)), bytes) - bytes);
  }
  return free;
}

}  // namespace paceline

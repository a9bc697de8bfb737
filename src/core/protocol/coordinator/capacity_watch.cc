#include "core/protocol/coordinator/capacity_watch.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/protocol/ledger/tables.h"
#include "core/protocol/wire/capacity.h"

namespace paceline {

CapacityWatch::CapacityWatch(const ReplicaRoster& roster, EventLog& event_log)
    : roster_(roster), event_log_(event_log), shards_(roster.shards()) {
  Review();
}

void CapacityWatch::Review() {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    shard.capacity = roster_.CapacityOf(index);
    const uint64_t bytes = roster_.TableBytes(index);
    // With a margin, so that a shard that hovers at the mark is reported once.
    if (!IsNearlyFull(bytes + bytes / 10, shard.capacity)) shard.nearly_full = false;
    if (IsNearlyFull(bytes, shard.capacity) && !std::exchange(shard.nearly_full, true)) {
      event_log_.Note("capacity", DescribeFill(index, bytes, shard.capacity));
    }
  }
}

uint64_t CapacityWatch::CapacityBytes() const {
  uint64_t capacity = UINT64_MAX;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    capacity = std::min(capacity, LimitOf(roster_.CapacityOf(shard)));
  }
  return capacity;
}

bool CapacityWatch::LacksRoomForRecords() const {
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const uint64_t limit = LimitOf(shards_[shard].capacity);
    const auto is_full = [&](const ReplicaRoster::Slot& slot) {
      const pb::ReplicaTotals& totals = slot.beat.totals();
      return roster_.Serving(slot) && totals.table_bytes() >= limit &&
             totals.record_bytes() > limit / 16;
    };
    if (std::ranges::any_of(roster_.slots(shard), is_full)) return true;
  }
  return false;
}

uint64_t CapacityWatch::FreeBytes(const Ledger& ledger, bool for_expiry) const {
  uint64_t rounds = 0;
  for (const auto& [id, spec] : ledger.catalog()) {
    if (!for_expiry) rounds += DenseRoundBytes(spec, roster_.shards());
  }
  uint64_t free = UINT64_MAX;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto version = [](const ReplicaRoster::Slot& slot) {
      return slot.beat.applied_version();
    };
    const pb::ReplicaBeat& newest =
        std::ranges::max_element(roster_.slots(shard), {}, version)->beat;
    const uint64_t bytes = rounds + newest.totals().table_bytes() +
                           ledger.DenseBytesDeclaredAfter(newest.applied_version());
    uint64_t limit = LimitOf(roster_.CapacityOf(shard));
    if (for_expiry) limit = std::midpoint(limit, WithHeadroom(limit));
    free = std::min(free, std::max(limit, bytes) - bytes);
  }
  return free;
}

}  // namespace paceline

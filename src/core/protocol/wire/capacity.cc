#include "core/protocol/wire/capacity.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {

uint64_t LogCapacity(uint64_t table_bytes, const pb::Capacity& capacity) {
  // On a disk that is too small already, more snapshots would not help.
  constexpr uint64_t kLeast = uint64_t{8} << 20;
  const uint64_t disk = kDiskPerTableByte * std::max(capacity.disk(), table_bytes);
  return std::max(disk - (kDiskPerTableByte - 1) * table_bytes, kLeast);
}

uint64_t LimitOf(const pb::Capacity& capacity) {
  return std::min(capacity.has_memory() ? capacity.memory() : UINT64_MAX,
                  capacity.has_disk() ? capacity.disk() : UINT64_MAX);
}

std::string DescribeFill(uint32_t shard, uint64_t table_bytes, const pb::Capacity& capacity) {
  const bool by_memory = capacity.has_memory() && capacity.memory() == LimitOf(capacity);
  return fmt::format("shard {} holds {} of the {} MB of tables that its {} allows", shard,
                     table_bytes >> 20, LimitOf(capacity) >> 20, by_memory ? "memory" : "disk");
}

}  // namespace paceline

#include "core/protocol/wire/room.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {

uint64_t RoomForLog(uint64_t table_bytes, const pb::Room& room) {
  // On a disk that is too small already, more snapshots would not help.
  constexpr uint64_t kLeast = uint64_t{8} << 20;
  const uint64_t disk = kDiskPerTableByte * std::max(room.disk(), table_bytes);
  return std::max(disk - (kDiskPerTableByte - 1) * table_bytes, kLeast);
}

uint64_t LimitOf(const pb::Room& room) {
  return std::min(room.has_memory() ? room.memory() : UINT64_MAX,
                  room.has_disk() ? room.disk() : UINT64_MAX);
}

std::string DescribeFill(uint32_t shard, uint64_t table_bytes, const pb::Room& room) {
  const bool by_memory = room.has_memory() && room.memory() == LimitOf(room);
  return fmt::format("shard {} holds {} of the {} MB of tables that its {} allows", shard,
                     table_bytes >> 20, LimitOf(room) >> 20, by_memory ? "memory" : "disk");
}

}  // namespace paceline

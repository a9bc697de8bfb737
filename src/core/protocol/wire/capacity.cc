#include "core/protocol/wire/capacity.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {

namespace {

constexpr uint64_t kLeastLog = uint64_t{8} << 20;

// Uploads may take the tables a little past the limit. Far past it the disk is too small already,
// and more snapshots would not help.
uint64_t LimitToBudgetFor(uint64_t table_bytes, const pb::Capacity& capacity) {
  return table_bytes <= capacity.disk() + capacity.disk() / 4 ? capacity.disk() : table_bytes;
}

}  // namespace

uint64_t LogCapacity(uint64_t table_bytes, const pb::Capacity& capacity) {
  const uint64_t limit = LimitToBudgetFor(table_bytes, capacity);
  const uint64_t grown = std::max(table_bytes, WithHeadroom(limit));
  return std::max(kDiskPerTableByte * limit - table_bytes - 2 * grown, kLeastLog);
}

uint64_t LongestLog(uint64_t table_bytes, const pb::Capacity& capacity) {
  const uint64_t disk = kDiskPerTableByte * LimitToBudgetFor(table_bytes, capacity);
  return std::max(disk - (kDiskPerTableByte - 1) * table_bytes, kLeastLog) + table_bytes;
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

std::string NoRoomFor(std::string_view what) {
  return fmt::format(
      "the job has no room for {}, as its tables and its records of workers and passes fill a "
      "shard: lower departed_kept, make a table smaller, or give the servers more memory or disk",
      what);
}

}  // namespace paceline

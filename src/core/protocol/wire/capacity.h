// A shard's limit on the size of its tables. A limit that is not set is no limit.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/protocol/wire/status.pb.h"

namespace paceline {

// A full shard's disk holds a snapshot, its successor, and as much log as either: once from before
// the successor was begun, and once from while it is written.
constexpr uint64_t kDiskPerTableByte = 4;

// How much log a replica's disk can take before a snapshot must begin. It leaves room for a round
// or a peer's image that takes the tables to their limit at once, and for their snapshot then.
uint64_t LogCapacity(uint64_t table_bytes, const pb::Capacity& capacity);
// How much it can take beside two snapshots of the present tables.
uint64_t LongestLog(uint64_t table_bytes, const pb::Capacity& capacity);
uint64_t LimitOf(const pb::Capacity& capacity);
// A shard stops a little past its limit, since it grows by pages. Its checkpoint must still fit.
inline uint64_t WithHeadroom(uint64_t limit) { return std::max(limit, limit + limit / 8); }
inline bool IsNearlyFull(uint64_t table_bytes, const pb::Capacity& capacity) {
  return table_bytes >= LimitOf(capacity) / 5 * 4;
}
// Such as "shard 3 holds 81 of the 100 MB of tables that its memory allows".
std::string DescribeFill(uint32_t shard, uint64_t table_bytes, const pb::Capacity& capacity);
// The refusal of something that the ledger would have to keep.
std::string NoRoomFor(std::string_view what);

}  // namespace paceline

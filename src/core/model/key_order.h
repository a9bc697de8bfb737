// The order in which a section's keys have the smallest gaps, for wire/packed_keys.h.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/hash.h"
#include "core/model/table_spec.h"

namespace paceline {

// Row numbers are ordered as they are. Hashes are ordered by this rank, whose top bits choose their
// shard, so that one shard's keys lie closer together by the number of shards.
constexpr uint64_t RankOfHash(TableId table, uint64_t key) { return Mix(key ^ table); }

// Undoes each of Mix's steps.
constexpr uint64_t HashOfRank(TableId table, uint64_t rank) {
  rank = (rank ^ rank >> 31 ^ rank >> 62) * 0x319642b2d24d8ec3;
  rank = (rank ^ rank >> 27 ^ rank >> 54) * 0x96de1b173f119089;
  return rank ^ rank >> 30 ^ rank >> 60 ^ table;
}
static_assert(HashOfRank(7, RankOfHash(7, 0xfedcba9876543210)) == 0xfedcba9876543210);

// The bits in which any two of the keys differ.
uint64_t DifferingBits(std::span<const uint64_t> keys);

// The places of `keys`, in that order. They count as hashes if they differ in every byte. Equal
// keys keep their order.
std::vector<uint32_t> OrderByKey(TableId table, std::span<const uint64_t> keys);

}  // namespace paceline

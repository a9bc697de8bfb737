// Which shard holds what. Stored data depends on these functions, so they must never change.
#pragma once

#include <cstdint>

#include "core/base/hash.h"
#include "core/model/table_spec.h"

namespace paceline {

// The table takes part so that a key that is hot in many tables does not load one shard.
constexpr uint32_t PlaceOfKey(TableId table, uint64_t key) { return Mix(key ^ table) >> 32; }

constexpr uint32_t ShardOfPlace(uint32_t place, uint32_t shards) {
  return uint64_t{place} * shards >> 32;
}

constexpr uint32_t ShardOfKey(TableId table, uint64_t key, uint32_t shards) {
  return ShardOfPlace(PlaceOfKey(table, key), shards);
}

struct PlaceRange {
  uint32_t first = 0;
  uint32_t last = 0;

  uint64_t size() const { return uint64_t{last} - first + 1; }
};

constexpr PlaceRange PlacesOf(ShardIndex shard) {
  const auto start_of = [&](uint64_t index) {
    return ((index << 32) + shard.count - 1) / shard.count;
  };
  return {static_cast<uint32_t>(start_of(shard.index)),
          static_cast<uint32_t>(start_of(shard.index + 1) - 1)};
}

// The floats [begin, end) of a dense table. Empty on some shards if there are more than floats.
struct Stripe {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
};

constexpr Stripe StripeOf(uint64_t size, ShardIndex shard) {
  return {static_cast<uint32_t>(size * shard.index / shard.count),
          static_cast<uint32_t>(size * (shard.index + 1) / shard.count)};
}

}  // namespace paceline

#include "core/model/footprint.h"

#include <algorithm>
#include <bit>

#include "core/model/count_sketch.h"
#include "core/model/row_map.h"
#include "core/model/sharding.h"

namespace paceline {
namespace {

// Without the unused part of its last page. A push is judged without it too, so equal tables that
// all begin a page in one round may take a shard well past its limit.
uint64_t FilledBytes(uint64_t rows, uint32_t width) {
  constexpr uint64_t kManyRows = uint64_t{1} << 24;
  return static_cast<uint64_t>(static_cast<double>(RowMap::BytesFor(kManyRows, width)) / kManyRows *
                               static_cast<double>(rows));
}

}  // namespace

void Footprint::Add(const Section& section) {
  if (section.kind == SectionKind::kDense || section.kind == SectionKind::kBlockState)
    dense_bytes_ += section.bytes();
  if (section.kind != SectionKind::kSparse && !section.holds_counts()) return;
  Keys& keys = keys_[{section.table, section.holds_counts(), section.plane}];
  keys.width = section.holds_counts() ? 1 : section.width;
  keys.by_shard.resize(shards_);
  for (const uint64_t key : section.keys) {
    if (section.kind != SectionKind::kSketch) {
      ++keys.by_shard[ShardOfKey(section.table, key, shards_)];
      continue;
    }
    // One block makes a whole sketch, which takes in any other counts.
    const auto places = std::bit_cast<PlaceRange>(key);
    for (uint32_t shard = ShardOfPlace(places.first, shards_);
         shard <= ShardOfPlace(places.last, shards_); ++shard) {
      keys.sketched_shards.insert(shard);
    }
  }
}

uint64_t Footprint::OnFullestShard() const {
  std::vector<uint64_t> bytes(shards_, dense_bytes_ / shards_);
  for (const auto& [name, keys] : keys_) {
    for (uint32_t shard = 0; shard < shards_; ++shard) {
      bytes[shard] += keys.sketched_shards.contains(shard)
                          ? CountSketch::kBytes
                          : FilledBytes(keys.by_shard[shard], keys.width);
    }
  }
  return std::ranges::max(bytes);
}

}  // namespace paceline

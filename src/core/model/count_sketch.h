#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/model/page.h"
#include "core/model/sharding.h"
#include "core/model/slice_format.h"

namespace paceline {

// Counts of any number of keys in a fixed size, which can be too high but never too low: a
// count-min sketch with conservative updates. A key's cells lie in one block, and each block covers
// a range of places, so that a sketch can be dealt out to another number of shards. Sketches are
// stored, so none of this can change.
class CountSketch {
 public:
  static constexpr size_t kBytes = size_t{32} << 20;

  CountSketch(TableId table, ShardIndex shard);

  uint8_t Get(uint64_t key) const;
  // To at least `count`.
  void Raise(uint64_t key, uint8_t count);

  // `header` is that of the kSketch sections.
  void Freeze(SectionHeader header, std::vector<PieceMaker>& pieces) const;
  // Raises each cell to that of the blocks which overlap it.
  void Merge(const Section& blocks);

 private:
  using Block = std::array<uint8_t, kSketchBlockFloats * sizeof(float)>;
  static constexpr uint64_t kBlocks = kBytes / sizeof(Block);
  static constexpr uint32_t kPageBlocks = kPartBytes / sizeof(Block);

  uint64_t BlockOf(uint32_t place) const;
  const Block& At(uint64_t block) const;
  Block& Writable(uint64_t block);

  TableId table_;
  PlaceRange places_;
  std::vector<Page> pages_;
};

}  // namespace paceline

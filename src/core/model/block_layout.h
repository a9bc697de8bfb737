// A matrix that is kept in blocks. Its floats are numbered band by band, block by block and row by
// row, and sections count in that order. Only callers' arrays and exports have the matrix's own.
// Stored data depends on these functions, so they must never change.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/model/sharding.h"
#include "core/model/table_spec.h"

namespace paceline {

struct Block {
  uint32_t first = 0;  // Its first float.
  uint32_t row = 0;    // Its corner in the matrix.
  uint32_t column = 0;
  uint32_t rows = 0;
  uint32_t columns = 0;

  uint32_t size() const { return rows * columns; }
  uint32_t end() const { return first + size(); }
  // The floats of two square matrices, one for its rows and one for its columns.
  uint32_t squares() const { return rows * rows + columns * columns; }
};

// Planes of a kBlockState section. Each holds a block's squares().
enum BlockPlane : uint8_t { kMeansPlane, kFrozenMeansPlane, kRootsPlane, kBlockPlanes };

class BlockLayout {
 public:
  // None for a table that is kept flat. The spec must have passed CheckBlocks.
  static std::optional<BlockLayout> Of(const pb::TableSpec& spec);

  uint32_t size() const { return rows_ * columns_; }
  Block BlockAt(uint32_t index) const;
  // Whole blocks, as near to an even share as they allow.
  Stripe StripeOf(ShardIndex shard) const;
  std::vector<Block> BlocksOf(ShardIndex shard) const;
  // Never 0. Sections carry it, so that no client mistakes another order for this one.
  uint16_t mark() const;

  // Calls `visit(some of run, their place in the matrix)` for a run that starts at float `first`.
  template <typename Float, typename Visit>
  void ForEachRow(uint32_t first, std::span<Float> run, const Visit& visit) const {
    while (!run.empty()) {
      const Block block = BlockAt(first);
      uint32_t row = block.row + (first - block.first) / block.columns;
      uint32_t skipped = (first - block.first) % block.columns;
      for (; first < block.end() && !run.empty(); ++row, skipped = 0) {
        const size_t count = std::min<size_t>(block.columns - skipped, run.size());
        visit(run.first(count), row * columns_ + block.column + skipped);
        run = run.subspan(count);
        first += count;
      }
    }
  }

 private:
  explicit BlockLayout(const pb::Blocks& blocks)
      : rows_(blocks.rows()),
        columns_(blocks.columns()),
        side_(blocks.side()),
        width_(blocks.whole_rows() ? columns_ : side_),
        rotation_(blocks.rotation()) {}

  uint32_t EdgeNear(uint32_t index) const;

  uint32_t rows_;
  uint32_t columns_;
  uint32_t side_;
  uint32_t width_;
  uint32_t rotation_;
};

// These hold for any dense table.
Stripe StripeOf(const pb::TableSpec& spec, ShardIndex shard);
uint16_t LayoutMarkOf(const pb::TableSpec& spec);

// A follower's copy has a table's blocks, but not its optimizer.
inline bool TurnsBlocks(const pb::TableSpec& spec) {
  const pb::Optimizer::Kind kind = spec.optimizer().kind();
  return spec.has_blocks() && !spec.blocks().whole_rows() &&
         (kind == pb::Optimizer::SHAMPOO || kind == pb::Optimizer::KL_SHAMPOO);
}

// Gives a table the blocks that its optimizer or its `max_norm` needs, if any.
void CutIntoBlocks(pb::TableSpec& spec);
// Deals them to the shards that hold least of the other tables' blocks, unless the table is known.
void PlaceBlocks(pb::TableSpec& spec, const Catalog& catalog, uint32_t shards);

}  // namespace paceline

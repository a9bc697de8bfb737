#include "core/model/block_layout.h"

namespace paceline {

std::optional<BlockLayout> BlockLayout::Of(const pb::TableSpec& spec) {
  return spec.has_blocks() ? std::optional(BlockLayout(spec.blocks())) : std::nullopt;
}

Block BlockLayout::BlockAt(uint32_t index) const {
  Block block;
  block.row = index / columns_ / side_ * side_;
  block.rows = std::min(side_, rows_ - block.row);
  block.column = (index - block.row * columns_) / (block.rows * width_) * width_;
  block.columns = std::min(width_, columns_ - block.column);
  block.first = block.row * columns_ + block.column * block.rows;
  return block;
}

uint32_t BlockLayout::EdgeNear(uint32_t index) const {
  if (index == size()) return index;
  const Block block = BlockAt(index);
  return index - block.first <= block.end() - index ? block.first : block.end();
}

Stripe BlockLayout::StripeOf(ShardIndex shard) const {
  const auto turn = static_cast<uint32_t>((uint64_t{shard.index} + rotation_) % shard.count);
  const Stripe even = paceline::StripeOf(size(), {turn, shard.count});
  return {EdgeNear(even.begin), EdgeNear(even.end)};
}

std::vector<Block> BlockLayout::BlocksOf(ShardIndex shard) const {
  const Stripe stripe = StripeOf(shard);
  std::vector<Block> blocks;
  for (uint32_t at = stripe.begin; at < stripe.end; at = blocks.back().end()) {
    blocks.push_back(BlockAt(at));
  }
  return blocks;
}

uint16_t BlockLayout::mark() const { return Mix(uint64_t{columns_} << 32 | side_) | 1; }

Stripe StripeOf(const pb::TableSpec& spec, ShardIndex shard) {
  const std::optional<BlockLayout> layout = BlockLayout::Of(spec);
  return layout ? layout->StripeOf(shard) : StripeOf(spec.size(), shard);
}

uint16_t LayoutMarkOf(const pb::TableSpec& spec) {
  const std::optional<BlockLayout> layout = BlockLayout::Of(spec);
  return layout ? layout->mark() : 0;
}

void CutIntoBlocks(pb::TableSpec& spec) {
  const bool for_optimizer = spec.shape_size() == 2 && spec.optimizer().block() > 1;
  if (!for_optimizer && (spec.shape_size() < 2 || spec.max_norm() == 0)) return;
  pb::Blocks& blocks = *spec.mutable_blocks();
  blocks.set_rows(spec.shape(0));
  blocks.set_columns(spec.size() / spec.shape(0));
  blocks.set_side(for_optimizer ? static_cast<uint32_t>(spec.optimizer().block()) : 1);
  blocks.set_whole_rows(!for_optimizer);
}

void PlaceBlocks(pb::TableSpec& spec, const Catalog& catalog, uint32_t shards) {
  if (!spec.has_blocks()) return;
  if (const auto known = catalog.find(TableIdOf(spec.name())); known != catalog.end()) {
    return spec.mutable_blocks()->set_rotation(known->second.blocks().rotation());
  }
  std::vector<double> held(shards);
  for (const auto& [id, other] : catalog) {
    for (uint32_t shard = 0; other.has_blocks() && shard < shards; ++shard) {
      held[shard] += StripeOf(other, {shard, shards}).size();
    }
  }
  // The least overlap gives the least sum of squared loads.
  std::vector<double> overlaps(shards);
  spec.mutable_blocks()->clear_rotation();
  for (uint32_t turn = 0; turn < shards; ++turn) {
    const uint32_t floats = StripeOf(spec, {turn, shards}).size();
    for (uint32_t rotation = 0; rotation < shards; ++rotation) {
      overlaps[rotation] += floats * held[(turn + shards - rotation) % shards];
    }
  }
  spec.mutable_blocks()->set_rotation(std::ranges::min_element(overlaps) - overlaps.begin());
}

}  // namespace paceline

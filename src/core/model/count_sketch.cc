#include "core/model/count_sketch.h"

#include <algorithm>
#include <bit>

namespace paceline {
namespace {

// From the half of the hash that does not choose the place. One in each quarter of a block.
std::array<size_t, 4> CellsOf(TableId table, uint64_t key) {
  const uint64_t hash = Mix(key ^ table);
  return {hash & 15, 16 + (hash >> 4 & 15), 32 + (hash >> 8 & 15), 48 + (hash >> 12 & 15)};
}

}  // namespace

CountSketch::CountSketch(TableId table, ShardIndex shard)
    : table_(table), places_(PlacesOf(shard)), pages_(kBlocks / kPageBlocks) {
  for (Page& page : pages_) {
    page = Page(kPartBytes);
    std::ranges::fill(page.floats(), 0);
  }
}

uint64_t CountSketch::BlockOf(uint32_t place) const {
  return (std::clamp(place, places_.first, places_.last) - places_.first) * kBlocks /
         places_.size();
}

const CountSketch::Block& CountSketch::At(uint64_t block) const {
  return reinterpret_cast<const Block*>(pages_[block / kPageBlocks].data())[block % kPageBlocks];
}

CountSketch::Block& CountSketch::Writable(uint64_t block) {
  Page& page = pages_[block / kPageBlocks];
  const Page old = page.Detach();
  std::copy_n(old.data(), old.size(), page.data());
  return reinterpret_cast<Block*>(page.data())[block % kPageBlocks];
}

uint8_t CountSketch::Get(uint64_t key) const {
  const Block& block = At(BlockOf(PlaceOfKey(table_, key)));
  uint8_t count = UINT8_MAX;
  for (const size_t cell : CellsOf(table_, key)) count = std::min(count, block[cell]);
  return count;
}

void CountSketch::Raise(uint64_t key, uint8_t count) {
  Block& block = Writable(BlockOf(PlaceOfKey(table_, key)));
  for (const size_t cell : CellsOf(table_, key)) block[cell] = std::max(block[cell], count);
}

void CountSketch::Freeze(SectionHeader header, std::vector<PieceMaker>& pieces) const {
  header.rows = kPageBlocks;
  for (size_t page = 0; page < pages_.size(); ++page) {
    pieces.emplace_back([header, page, places = places_, blocks = pages_[page].Share()] {
      const auto start_of = [&](uint64_t block) {
        return places.first + (block * places.size() + kBlocks - 1) / kBlocks;
      };
      Draft draft{header, blocks};
      Payload piece = LayOutSlice({&draft, 1});
      uint64_t block = page * kPageBlocks;
      for (uint64_t& key : draft.keys) {
        key = std::bit_cast<uint64_t>(PlaceRange{static_cast<uint32_t>(start_of(block)),
                                                 static_cast<uint32_t>(start_of(block + 1) - 1)});
        ++block;
      }
      return piece;
    });
  }
}

void CountSketch::Merge(const Section& blocks) {
  for (size_t row = 0; row < blocks.rows; ++row) {
    const auto range = std::bit_cast<PlaceRange>(blocks.keys[row]);
    const auto& from = *reinterpret_cast<const Block*>(blocks.Row(row).data());
    for (uint64_t block = BlockOf(range.first); block <= BlockOf(range.last); ++block) {
      Block& to = Writable(block);
      std::ranges::transform(from, to, to.begin(), std::ranges::max);
    }
  }
}

}  // namespace paceline

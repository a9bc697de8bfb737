#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/model/block_layout.h"
#include "core/model/slice_format.h"

namespace paceline {

enum class RouteFor : uint8_t { kRead, kPush, kUpload };

// Where one table's keys go. If a read or a push repeats many keys, each is sent only once.
class Route {
 public:
  // Appends the table's sections to each shard's drafts. A step in two parts has twice as many
  // drafts as shards, and what has an `urgency` goes to the second half. All that is said of shards
  // below then holds for those.
  Route(const pb::TableSpec& spec, std::span<const uint64_t> keys, RouteFor purpose,
        std::span<Drafts> drafts, Encoding coarsest, uint32_t count,
        std::span<const uint8_t> urgency = {});

  TableId table() const { return table_; }
  uint32_t dim() const { return dim_; }
  size_t floats() const { return floats_; }
  const std::optional<BlockLayout>& blocks() const { return blocks_; }
  // Whether the caller's values run through the shards in turn, as a flat dense table's do. Each
  // section's values are then one piece of the caller's, and need not be moved.
  bool in_order() const { return in_order_; }
  // For each of the caller's keys, its KeyNumbering among those sent. Empty if all are sent.
  std::span<const uint32_t> numbers() const { return numbers_.As<uint32_t>(); }
  // The rows, or dense floats, that go to a shard.
  uint32_t RowsFor(size_t shard) const { return shares_[shard].rows; }

  // This table's sections among a shard's drafts.
  std::span<Draft> SectionsIn(std::span<Drafts> drafts, size_t shard) const {
    return std::span(drafts[shard]).subspan(shares_[shard].first_draft, shares_[shard].drafts);
  }
  // Once the drafts are laid out.
  void FillKeys(std::span<const uint64_t> keys, std::span<Drafts> drafts) const;
  // Takes a RowCursor for each shard, and gives a pointer to the row of each key that is sent.
  template <typename Cursors>
  Buffer LocateRows(Cursors& cursors) const {
    using Row = decltype(cursors[0].Next(dim_));
    Buffer rows(shards_.As<uint32_t>().size() * sizeof(Row));
    Row* row = rows.As<Row>().data();
    for (const uint32_t shard : shards_.As<uint32_t>()) *row++ = cursors[shard].Next(dim_);
    return rows;
  }

 private:
  struct ShardShare {
    uint32_t rows = 0;
    uint32_t first_draft = 0;
    uint32_t drafts = 0;
  };

  TableId table_;
  uint32_t dim_;
  size_t floats_;
  std::optional<BlockLayout> blocks_;
  bool in_order_;
  Buffer shards_;
  Buffer numbers_;
  Bytes distinct_keys_;
  std::vector<ShardShare> shares_;
};

// The places of `keys`, in an order that takes the shards in turn.
std::vector<uint32_t> OrderByShard(TableId table, std::span<const uint64_t> keys, uint32_t shards);

// Steps through the rows of consecutive sections or drafts, in their keys or their values.
template <typename SectionType, typename Element>
class RowCursor {
 public:
  using Field = std::span<Element> SectionType::*;

  RowCursor(const SectionType* sections, Field field) : next_section_(sections), field_(field) {}

  // There must be another row.
  Element* Next(size_t width) {
    if (rest_.empty()) rest_ = next_section_++->*field_;
    Element* row = rest_.data();
    rest_ = rest_.subspan(width);
    return row;
  }

 private:
  const SectionType* next_section_;
  Field field_;
  std::span<Element> rest_;
};

// Adds a table's keys and values to `total`. Throws InvalidArgument, naming the table and
// `action`, if that passes kMaxStepBytes or if a dense table is given keys.
void CountStepBytes(const pb::TableSpec& spec, size_t keys, std::string_view action, size_t& total);

}  // namespace paceline

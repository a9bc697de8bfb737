#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/model/block_layout.h"
#include "core/model/slice_format.h"

namespace paceline {

// Gathers rows a few at a time, and deals them out to the shards that hold them. Feeding it the
// sections of an image's pieces makes uploads for any number of shards, optimizer state included.
class SliceBuilder {
 public:
  // It must be told of any tables that are kept in blocks.
  explicit SliceBuilder(uint32_t shards, Catalog blocked = {})
      : shards_(shards), own_blocked_(std::move(blocked)), blocked_(&own_blocked_) {}
  // Borrows the catalog. With `only`, the other shards' slices may be left incomplete.
  SliceBuilder(uint32_t shards, const Catalog* blocked, std::optional<uint32_t> only = {})
      : shards_(shards), blocked_(blocked), only_(only) {}
  SliceBuilder(const SliceBuilder&) = delete;
  SliceBuilder& operator=(const SliceBuilder&) = delete;

  // Copies a section. Throws InvalidArgument for an answer.
  void Add(const Section& section);
  // Copies one row of a sparse table: weights alone, or followed by their state.
  void AddRow(TableId table, uint32_t dim, uint64_t key, std::span<const float> row);

  // Gathered since the last Finish.
  size_t bytes() const { return bytes_; }
  // Returns one slice a shard, and starts again from nothing.
  std::vector<Payload> Finish();

 private:
  struct Gathered {
    SectionHeader header;
    std::vector<uint64_t> keys;
    std::vector<float> values;
  };

  Stripe StripeFor(const Section& section, uint32_t shard) const;
  void AddRun(const Section& section);
  void AddBlockState(const Section& section);
  void AddBlocks(const Section& section);
  void AddRows(const Section& section);
  void Gather(uint32_t index, SectionHeader header, std::span<const uint64_t> keys,
              std::span<const float> rows);

  std::vector<std::vector<Gathered>> shards_;
  Catalog own_blocked_;
  const Catalog* blocked_;
  std::optional<uint32_t> only_;
  size_t bytes_ = 0;
};

}  // namespace paceline

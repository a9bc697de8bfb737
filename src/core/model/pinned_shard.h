#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "core/model/age_clocks.h"
#include "core/model/stored_table.h"

namespace paceline {

// A shard's weights at one moment, for reads. It holds only what has been written over since.
class PinnedShard {
 public:
  PinnedShard(AgeClocks clocks, size_t tables);

  const AgeClocks& clocks() const { return clocks_; }
  // How many had ever been made.
  size_t tables() const { return tables_; }
  // Without the tables that it has inherited, which other pins may share.
  size_t bytes() const { return bytes_; }
  const auto& inherited() const { return inherited_; }

  // Call before these rows change or go. A dense table has no keys.
  void Preserve(const StoredTable& table, std::span<const uint64_t> keys);
  // Keeps a table that the shard gives up.
  void Inherit(std::shared_ptr<const StoredTable> table);

  // Notes what an earlier pin has preserved so far, which is what has changed between the two.
  void NoteEarlier(uint64_t version, const PinnedShard& earlier);
  // How many rows of the earlier pin's those are. None if the table has not changed.
  std::optional<size_t> ChangesSince(uint64_t version, TableId table) const;

  // Both are null if there is none.
  const StoredTable* Inherited(TableId table) const;
  const PinnedTable* Changed(TableId table) const;

 private:
  AgeClocks clocks_;
  size_t tables_;
  size_t bytes_ = 0;
  absl::flat_hash_map<TableId, std::shared_ptr<const StoredTable>> inherited_;
  absl::flat_hash_map<TableId, std::unique_ptr<PinnedTable>> changed_;
  absl::flat_hash_map<std::pair<uint64_t, TableId>, size_t> changes_since_;
};

}  // namespace paceline

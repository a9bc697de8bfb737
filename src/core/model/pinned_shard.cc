#include "core/model/pinned_shard.h"

namespace paceline {

PinnedShard::PinnedShard(AgeClocks clocks, size_t tables)
    : clocks_(std::move(clocks)), tables_(tables) {}

void PinnedShard::Preserve(const StoredTable& table, std::span<const uint64_t> keys) {
  std::unique_ptr<PinnedTable>& pinned = changed_[table.id()];
  if (pinned) {
    bytes_ -= pinned->bytes();
  } else {
    pinned = table.Pin();
  }
  pinned->Preserve(keys, clocks_.Of(table.id()));
  bytes_ += pinned->bytes();
}

void PinnedShard::Inherit(std::shared_ptr<const StoredTable> table) {
  const TableId id = table->id();
  inherited_[id] = std::move(table);
}

void PinnedShard::NoteEarlier(uint64_t version, const PinnedShard& earlier) {
  for (const auto& [id, table] : earlier.changed_) {
    changes_since_[{version, id}] = table->preserved_rows();
  }
}

std::optional<size_t> PinnedShard::ChangesSince(uint64_t version, TableId table) const {
  const auto found = changes_since_.find({version, table});
  return found == changes_since_.end() ? std::nullopt : std::optional(found->second);
}

const StoredTable* PinnedShard::Inherited(TableId table) const {
  const auto found = inherited_.find(table);
  return found == inherited_.end() ? nullptr : found->second.get();
}

const PinnedTable* PinnedShard::Changed(TableId table) const {
  const auto found = changed_.find(table);
  return found == changed_.end() ? nullptr : found->second.get();
}

}  // namespace paceline

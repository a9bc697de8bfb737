#include "model/pinned_shard.h"

namespace paceline {

void PinnedShard::Preserve(const StoredTable& table, std::span<const uint64_t> keys) {
  std::unique_ptr<PinnedTable>& pinned = changed_[table.id()];
  if (pinned) {
    bytes_ -= pinned->bytes();
  } else {
    pinned = table.Pin();
  }
  pinned->Preserve(keys, clock_);
  bytes_ += pinned->bytes();
}

const TableReader& PinnedShard::ReaderOf(const StoredTable& table) const {
  const auto changed = changed_.find(table.id());
  if (changed == changed_.end()) return table;
  return *changed->second;
}

}  // namespace paceline

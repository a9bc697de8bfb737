#include "core/protocol/client/known_tables.h"

#include <algorithm>

#include "core/protocol/ledger/tables.h"

namespace paceline {

// A view holds all that changed since a version that this client has reported, so none is missed.
void KnownTables::Learn(const pb::LedgerView& view) {
  if (view.catalog_version() <= version_) return;
  version_ = view.catalog_version();
  // In two turns, since a table that was dropped may be back under another number.
  std::vector<TableId> changed;
  for (const pb::TableRecord& table : view.changed_tables()) {
    const auto before = by_number_.extract(table.number());
    if (before.empty()) continue;
    const auto record = records_.extract(before.mapped());
    if (IsDropped(table) || table.declared_version() != record.mapped().declared_version()) {
      dropped_by_[before.mapped()] = version_;
    }
    changed.push_back(before.mapped());
  }
  for (const pb::TableRecord& table : view.changed_tables()) {
    if (IsDropped(table)) continue;
    const TableId id = by_number_[table.number()] = TableIdOf(table.spec().name());
    records_[id] = table;
    if (catalog_.try_emplace(id, table.spec()).second) continue;
    if (catalog_.at(id).SerializeAsString() == table.spec().SerializeAsString()) continue;
    former_specs_.push_back(catalog_.extract(id));
    catalog_.emplace(id, table.spec());
  }
  for (const TableId id : changed) {
    if (!records_.contains(id)) former_specs_.push_back(catalog_.extract(id));
  }
}

uint32_t KnownTables::NumberOf(TableId table) const {
  const pb::TableRecord* record = RecordOf(table);
  if (record == nullptr) throw InvalidArgument("a table of this step has just been dropped");
  return record->number();
}

Version KnownTables::DeclaredAt(TableId table) const {
  const pb::TableRecord* record = RecordOf(table);
  // The first rules kept no versions.
  return record == nullptr ? 0 : std::max<Version>(record->declared_version(), 1);
}

bool KnownTables::DroppedAfter(TableId table, Version seen) const {
  const auto found = dropped_by_.find(table);
  return found != dropped_by_.end() && found->second > seen;
}

const pb::TableRecord* KnownTables::RecordOf(TableId table) const {
  const auto found = records_.find(table);
  return found == records_.end() ? nullptr : &found->second;
}

}  // namespace paceline

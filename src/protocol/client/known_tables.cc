#include "protocol/client/known_tables.h"

namespace paceline {

// A view holds all that changed since a version that this client has reported, so none is missed.
void KnownTables::Learn(const pb::LedgerView& view) {
  if (view.catalog_version() <= version_) return;
  version_ = view.catalog_version();
  for (const pb::TableRecord& table : view.changed_tables()) {
    const pb::TableSpec& spec = table.spec();
    catalog_.try_emplace(TableIdOf(spec.name()), spec);
    records_[TableIdOf(spec.name())] = table;
  }
}

const pb::TableRecord* KnownTables::RecordOf(TableId table) const {
  const auto found = records_.find(table);
  return found == records_.end() ? nullptr : &found->second;
}

}  // namespace paceline

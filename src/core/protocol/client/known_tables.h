#pragma once

#include <map>
#include <vector>

#include "core/model/table_spec.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// The tables that a client has heard of. Views bring only those that are new, changed or dropped.
class KnownTables {
 public:
  void Learn(const pb::LedgerView& view);

  Version version() const { return version_; }
  // A spec never moves or changes, even once its table has: other threads may be using it.
  const Catalog& catalog() const { return catalog_; }
  // Throws InvalidArgument if the table has been dropped.
  uint32_t NumberOf(TableId table) const;
  // Null if the table is not in the catalog.
  const pb::TableRecord* RecordOf(TableId table) const;
  // With its name, a table's identity: one that is declared again, or that a checkpoint brings, has
  // a later version. 0 if it is not in the catalog.
  Version DeclaredAt(TableId table) const;
  // Whether a table of this name has been dropped since this client saw that version.
  bool DroppedAfter(TableId table, Version seen) const;

 private:
  Version version_ = 0;
  Catalog catalog_;
  std::vector<Catalog::node_type> former_specs_;
  std::map<TableId, pb::TableRecord> records_;
  std::map<uint32_t, TableId> by_number_;
  std::map<TableId, Version> dropped_by_;  // When it learned of each name's last drop.
};

}  // namespace paceline

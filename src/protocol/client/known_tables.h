#pragma once

#include <map>

#include "model/table_spec.h"
#include "protocol/wire/message.h"

namespace paceline {

// The tables that a client has heard of. Views bring only those that are new or have a new rate.
class KnownTables {
 public:
  void Learn(const pb::LedgerView& view);

  Version version() const { return version_; }
  // As they were declared. A spec never moves or changes.
  const Catalog& catalog() const { return catalog_; }
  uint32_t NumberOf(TableId table) const { return records_.at(table).number(); }
  const pb::TableRecord* RecordOf(TableId table) const;

 private:
  Version version_ = 0;
  Catalog catalog_;
  std::map<TableId, pb::TableRecord> records_;
};

}  // namespace paceline

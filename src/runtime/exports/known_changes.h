#pragma once

#include <map>
#include <set>

#include "core/model/sharding.h"
#include "core/model/table_spec.h"

namespace paceline {

// Which shards have told their changes to which tables. Of those, a source has only the rows that
// were written since the earlier export, and as sections of keys alone those that may have gone.
struct KnownChanges {
  struct Table {
    std::set<uint32_t> shards;
    uint64_t unchanged_checksum = 0;  // Of the rows that they have left out.
  };

  bool Covers(TableId table, uint64_t key) const {
    const auto found = tables.find(table);
    return found != tables.end() && found->second.shards.contains(ShardOfKey(table, key, shards));
  }

  uint32_t shards = 0;
  std::map<TableId, Table> tables;
};

}  // namespace paceline

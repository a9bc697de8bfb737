// Tables that would fill a shard before they reached their `max_rows` would never evict.
#pragma once

#include <cstdint>
#include <string>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Empty if the table's `max_rows` fits beside those of the job's other tables.
std::string MaxRowsError(const pb::TableSpec& spec, const pb::LedgerState& state, uint32_t shards,
                         uint64_t capacity_bytes);
// Whether a change bounds a table for the first time, or lets it take more.
bool RaisesBound(const pb::TableSpec& before, const pb::TableSpec& after);

}  // namespace paceline

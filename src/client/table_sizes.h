#pragma once

#include <vector>

#include "client/operator.h"

namespace paceline {

// Its size in one replica of every shard together.
struct ListedTable {
  pb::TableSpec spec;
  uint64_t rows = 0;  // For a dense table, its floats.
  uint64_t bytes = 0;
  uint64_t most_rows = 0;  // On one shard.
  uint64_t evicted = 0;    // Since it was declared or restored.
};

// By name, with all that was acknowledged before the call. Throws Unavailable at the timeout.
std::vector<ListedTable> ListTablesWithSizes(Operator& job, Duration timeout);

// The bytes that a sparse table's rows gain if it gets this spec.
uint64_t GrowthOnFullestShard(const ListedTable& table, const pb::TableSpec& changed);

}  // namespace paceline

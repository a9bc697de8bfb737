// What can be said of a table from its record alone.
#pragma once

#include <cstdint>
#include <string>

#include "core/model/sharding.h"
#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// No session has it, so the table's next loader must take over and begin afresh.
constexpr Peer kLostLoader = 1;

// Its number is free for another.
inline bool IsDropped(const pb::TableRecord& table) { return !table.has_spec(); }

// The learning rate of steps at that clock.
double RateAt(const pb::TableRecord& table, Clock clock);
// What a dense table takes on each shard, with its optimizer's state. 0 for a sparse one.
uint64_t DenseBytesPerShard(const pb::TableSpec& spec, uint32_t shards);
// Blocks may lie unevenly, so this can be several times the mean.
uint64_t DenseBytesOn(const pb::TableSpec& spec, ShardIndex shard);
// What a dense table's rounds take on each shard: a slice that arrives, and the sum.
uint64_t DenseRoundBytes(const pb::TableSpec& spec, uint32_t shards);

}  // namespace paceline

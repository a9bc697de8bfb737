#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/model/slice_format.h"

namespace paceline {

// One slice a shard, for an assignment that erases these rows with their state and their counts
// for admission. Throws InvalidArgument unless the table is sparse, and one of the user's.
std::vector<Payload> SplitErasure(const pb::TableSpec& spec, std::span<const uint64_t> keys,
                                  uint32_t shards);

}  // namespace paceline

// Slices that were cut for one number of shards, and must go to another.
#pragma once

#include <span>
#include <vector>

#include "core/model/slice_format.h"

namespace paceline {

// Unless the slices are all empty, every shard gets one. A table that is kept in blocks must be in
// the catalog as it was. If not, the shards get some of its values as they are, and refuse them.
std::vector<Payload> RecutUpload(std::span<const Payload> slices, uint32_t shards,
                                 const Catalog& catalog);
// Likewise for gradients. What was rounded comes out in float32, and keeps its mark.
std::vector<Payload> RecutPush(std::span<const Payload> slices, uint32_t shards,
                               const Catalog& catalog);

}  // namespace paceline

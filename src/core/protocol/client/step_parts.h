#pragma once

#include <vector>

#include "core/model/recut.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// The towers and hot rows of a step, or of a host's sum. They go ahead of the rest, and previews
// show them before they commit. Every shard gets one, even if it is of nothing: each primary waits
// for its wave's hints, and needs them all to weigh and clip it.
struct UrgentPart {
  std::vector<Payload> slices;  // One a shard, or none if the step is in one part.
  pb::Preview::Hint hint;
};

// A step's updates. Each is in just one of the parts.
struct StepParts {
  UrgentPart urgent;
  std::vector<Payload> rest;  // One slice a shard, or none.

  // Unless they are cut for so many already.
  void Recut(uint32_t shards, const Catalog* catalog) {
    for (std::vector<Payload>* slices : {&urgent.slices, &rest}) {
      if (!slices->empty() && slices->size() != shards)
        *slices = RecutPush(*slices, shards, *catalog);
    }
  }
  std::vector<Payload> AllSlices() const {
    std::vector<Payload> slices = rest;
    slices.insert(slices.end(), urgent.slices.begin(), urgent.slices.end());
    return slices;
  }
};

}  // namespace paceline

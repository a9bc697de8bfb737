// Several slices in one payload. The envelope says how many parts each has.
#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "core/protocol/wire/message.h"

namespace paceline {

using PartCounts = google::protobuf::RepeatedField<uint32_t>;

inline Payload JoinSlices(std::span<const Payload> slices, PartCounts& counts) {
  Payload joined;
  for (const Payload& slice : slices) {
    counts.Add(slice.size());
    joined.insert(joined.end(), slice.begin(), slice.end());
  }
  return joined;
}

// Throws InvalidArgument unless there are just so many `slices`.
inline std::vector<Payload> SeparateSlices(const Payload& joined, const PartCounts& counts,
                                           size_t slices) {
  if (std::cmp_not_equal(counts.size(), slices) ||
      std::accumulate(counts.begin(), counts.end(), size_t{0}) != joined.size()) {
    throw InvalidArgument("a message does not have a slice for each shard");
  }
  std::vector<Payload> separate;
  auto part = joined.begin();
  for (const uint32_t count : counts) {
    separate.emplace_back(part, part + count);
    part += count;
  }
  return separate;
}

}  // namespace paceline

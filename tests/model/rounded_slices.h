// Slices of one table, for the tests of rounding.
#pragma once

#include <limits>
#include <numeric>
#include <random>

#include "core/model/rounding.h"
#include "core/model/slice.h"
#include "core/model/summer.h"

namespace paceline::rounded_slices {

using Floats = std::vector<float>;
using Limits = std::numeric_limits<float>;

inline pb::TableSpec Spec(uint32_t dim, size_t floats) {
  pb::TableSpec spec;
  spec.set_name("table");
  dim > 0 ? spec.set_dim(dim) : spec.set_size(floats);
  spec.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
  spec.mutable_optimizer()->set_clip(1);  // So it takes any finite value.
  return spec;
}

// Its keys count from 0. A `dim` of 0 makes it dense.
inline Payload Push(const Floats& values, uint32_t dim, Encoding coarsest) {
  const pb::TableSpec spec = Spec(dim, values.size());
  std::vector<uint64_t> keys(dim > 0 ? values.size() / dim : 0);
  std::iota(keys.begin(), keys.end(), 0);
  const TableRows rows{.spec = &spec, .keys = keys, .values = values, .coarsest = coarsest};
  return SplitIntoSlices({&rows, 1}, 1)[0];
}

inline Floats ValuesOf(const Payload& slice) {
  Floats values;
  const Payload wide = WidenSlice(slice);
  for (const Section& section : DecodeSlice(wide))
    values.insert(values.end(), section.values.begin(), section.values.end());
  return values;
}

inline Floats Rounded(const Floats& values, uint32_t dim, Encoding coarsest, uint64_t seed = 1) {
  return ValuesOf(RoundSlice(Push(values, dim, coarsest), seed));
}

inline Floats Draw(size_t count, uint32_t seed) {
  std::mt19937 random(seed);
  Floats values(count);
  for (float& value : values) value = std::normal_distribution<float>()(random);
  return values;
}

inline Payload Sum(const std::vector<Payload>& slices, const std::set<TableId>& counted = {}) {
  Summer summer({}, RunInTurn);
  summer.Add(slices, counted);
  return summer.Finish();
}

}  // namespace paceline::rounded_slices

// A table's `clamp` and `max_norm`. Every write of weights ends with them, with the same bits on
// any CPU. They leave a row alone that they have made, so restores and copies change nothing. See
// journal/constraints.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "core/model/table.pb.h"

namespace paceline {

inline bool IsConstrained(const pb::TableSpec& spec) {
  return spec.has_clamp() || spec.max_norm() != 0;
}

// Two infinite ends are no clamp.
void SetClamp(pb::TableSpec& spec, double low, double high);
// Why the table cannot have its constraints; empty if it can. Its shape and `init` must be sound.
std::string ConstraintFault(const pb::TableSpec& spec);
// Such as `, clamp=(0, inf), max_norm=1`.
std::string DescribeConstraints(const pb::TableSpec& spec);

class Constraint {
 public:
  explicit Constraint(const pb::TableSpec& spec);

  bool is_set() const { return clamps_ || max_norm_ > 0; }
  // Takes one row, or any run of weights if there is no `max_norm`. True if it has changed them.
  // In a table with `store_bf16`, no rounding to 16 bits can take them out again.
  bool Apply(std::span<float> weights) const;
  // For an updated row that is about to be rounded to 16 bits at random. It leaves room for that
  // under `max_norm`, where Apply would cut the update off.
  void ApplyBeforePacking(std::span<float> row) const;

 private:
  bool LimitNorm(std::span<float> row) const;

  bool clamps_;
  bool packed_;
  float low_;
  float high_;
  double max_norm_;
};

}  // namespace paceline

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/model/read_plan.h"
#include "core/model/slice.h"

namespace paceline {

struct Load {
  std::string name;
  uint32_t shards = 1;
  size_t steps = 1;  // Distinct steps to cycle through. They also make one round.
  pb::Optimizer::Kind optimizer = pb::Optimizer::ADD;
  std::vector<uint32_t> dims;  // One sparse table for each.
  uint64_t table_rows = 0;
  size_t step_rows = 0;  // Zipf(1.05) keys that a step has in each sparse table.
  uint64_t dense_size = 0;
  bool distinct = true;
  double average = 0;
};

const std::vector<Load>& Loads();

// Steps drawn from a load. They have their own keys, and share their values, which are all 1.
class Steps {
 public:
  explicit Steps(const Load& load);

  const std::vector<pb::TableSpec>& specs() const { return specs_; }
  std::vector<TableRows> Push(size_t step) const;
  std::vector<TableKeys> Read(size_t step) const;

 private:
  std::vector<pb::TableSpec> specs_;
  std::vector<std::vector<std::vector<uint64_t>>> keys_;  // By step and table.
  std::vector<float> ones_;
};

uint64_t KeyOfRank(uint64_t rank);

}  // namespace paceline

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/model/table_spec.h"

namespace paceline {

// Counts the distinct rows of one load or assignment, which must not evict each other.
class RowTally {
 public:
  explicit RowTally(uint32_t shards) : by_shard_(shards) {}

  // Throws InvalidArgument once they are more than a shard's part of `max_rows`.
  void Add(const pb::TableSpec& spec, std::span<const uint64_t> keys);

 private:
  std::vector<std::vector<uint64_t>> by_shard_;  // The keys so far, some perhaps more than once.
};

}  // namespace paceline

#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "core/model/slice_format.h"

namespace paceline {

// Works out how much memory the sections of some images would take on a number of shards.
class Footprint {
 public:
  explicit Footprint(uint32_t shards) : shards_(shards) {}

  void Add(const Section& section);
  uint64_t OnFullestShard() const;

 private:
  struct Keys {
    uint32_t width = 0;
    std::vector<uint64_t> by_shard;
    std::set<uint32_t> sketched_shards;
  };

  uint32_t shards_;
  uint64_t dense_bytes_ = 0;
  // By table, whether they are admission's counts, and their generation.
  std::map<std::tuple<TableId, bool, uint32_t>, Keys> keys_;
};

}  // namespace paceline

#pragma once

#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "model/table_spec.h"

namespace paceline {

// Sums checked slices into a round's delta.
class Summer {
 public:
  Summer(ShardIndex shard, Parallel parallel);
  Summer(Summer&&) noexcept;
  Summer& operator=(Summer&&) noexcept;
  ~Summer();

  void Add(std::span<const Payload> slices);
  // Returns the sum as a slice that names no row twice, and starts again from nothing.
  Payload Finish();

 private:
  struct Sum;

  Parallel parallel_;
  // By table and first float. They outlive a round, to size the next one's index.
  std::map<std::pair<TableId, uint32_t>, std::unique_ptr<Sum>> sums_;
  std::vector<Sum*> touched_;  // In this round.
};

}  // namespace paceline

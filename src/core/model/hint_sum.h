#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/model/summer.h"

namespace paceline {

// One wave's hints, summed. It is kept from one preview to the next, so that each hint is added
// once.
class HintSum {
 public:
  // What the hints name of one table.
  struct Named {
    uint32_t shape = 0;
    uint16_t layout = 0;
    std::map<uint32_t, uint32_t> runs;              // A tower's, by their first float.
    absl::flat_hash_map<uint64_t, uint32_t> votes;  // How many hints name each row.
  };

  HintSum(ShardIndex shard, Parallel parallel) : shard_(shard), parallel_(std::move(parallel)) {}

  // Becomes the sum of just these checked slices. It starts afresh unless they begin with those of
  // the last call. Throws InvalidArgument if they disagree on a table's shape.
  void Follow(std::span<const Payload> hints);
  const Payload& Total();
  const std::map<TableId, Named>& named() const { return named_; }

 private:
  void Count(const Payload& hint);

  ShardIndex shard_;
  Parallel parallel_;
  std::vector<Payload> hints_;
  std::optional<Summer> summer_;
  std::optional<Payload> total_;  // If set, the summer is empty.
  std::map<TableId, Named> named_;
};

}  // namespace paceline

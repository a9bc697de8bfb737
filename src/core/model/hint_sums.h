#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/model/round_scale.h"
#include "core/model/summer.h"

namespace paceline {

struct HintedWave {
  std::vector<Payload> hints;  // Checked slices, in the order of their coming.
  RoundScale scale;
  std::set<TableId> read_exactly = {};  // Whatever the hints' marks allow.
};

// What some hints name of one table.
struct NamedTable {
  uint32_t shape = 0;
  uint16_t layout = 0;
  Encoding coarsest = Encoding::kInt8;
  std::map<uint32_t, uint32_t> runs;              // A tower's, by their first float.
  absl::flat_hash_map<uint64_t, uint32_t> votes;  // How many hints name each row.
};

// The sum of each unsaved wave's hints. It is kept from one preview to the next, and can grow while
// the last hints are on their way, so that little is left to do once they have come.
class HintSums {
 public:
  HintSums(ShardIndex shard, Parallel parallel) : shard_(shard), parallel_(std::move(parallel)) {}

  // Becomes the sums of just these waves. The `counted` tables admit rows by count. Throws
  // InvalidArgument if hints disagree on a table's shape.
  void Follow(std::span<const HintedWave> waves, const std::set<TableId>& counted);

  std::vector<Payload> Totals();
  // It lasts until the next Follow.
  const std::map<TableId, NamedTable>& Named();
  const Parallel& parallel() const { return parallel_; }
  ShardIndex shard() const { return shard_; }

 private:
  struct Sum {
    bool Begins(const HintedWave& wave) const;
    void Add(std::span<const Payload> more, const std::set<TableId>& counted,
             const Parallel& parallel);

    Summer summer;
    std::optional<Payload> total = {};  // If set, the summer is empty.
    std::vector<Payload> hints = {};
    std::map<TableId, NamedTable> named = {};
  };

  ShardIndex shard_;
  Parallel parallel_;
  std::vector<Sum> sums_;
  std::map<TableId, NamedTable> named_;  // By several waves.
};

}  // namespace paceline

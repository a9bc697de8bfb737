#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/parallel.h"
#include "core/model/routing.h"
#include "core/model/table_spec.h"

namespace paceline {

struct TableKeys {
  const pb::TableSpec* spec = nullptr;
  std::span<const uint64_t> keys;
  bool averaged = false;                   // Its moving average, if it has one.
  Encoding coarsest = Encoding::kFloat32;  // How far the shards may round their answers.
};

// For each shard, where the large pages of its answer are wanted, in their order.
using Places = std::vector<std::vector<Buffer>>;

// Splits a read into one query a shard, and puts the answers back in the caller's order.
class ReadPlan {
 public:
  ReadPlan(std::span<const TableKeys> tables, uint32_t shards);

  // For Shard::Read. Empty where a shard is not needed.
  const std::vector<Payload>& queries() const { return queries_; }
  // Sets aside the results of the tables that are in order. Assemble need not copy one whose pages
  // have all arrived in these places. It leaves any other alone, since a slower replica may still
  // be filling it.
  Places ReservePlaces();
  // Takes each shard's answer and gives each table's floats. Throws Error if one is malformed.
  std::vector<Bytes> Assemble(std::span<const Payload> answers,
                              const Parallel& parallel = RunInTurn) const;

 private:
  struct Table {
    size_t index;  // Among the caller's.
    Route route;
    Buffer reserved;
  };

  std::vector<Payload> queries_;
  // Flat dense ones first, and blocked ones last. Places go by size alone, so a scattered table's
  // page can take a later one's.
  std::vector<Table> tables_;
};

}  // namespace paceline

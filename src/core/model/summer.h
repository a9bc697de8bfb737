#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/parallel.h"
#include "core/model/slice_format.h"
#include "core/model/table_spec.h"

namespace paceline {

// Whether the table must know how many steps pushed to a row.
bool CountsSteps(const pb::TableSpec& spec);
// All such tables, or those in these slices.
std::set<TableId> CountedTables(const Catalog& catalog);
std::set<TableId> CountedTables(std::span<const Payload> slices, const Catalog& catalog);

// Sums checked slices, in any encodings, into a round's delta of float32.
class Summer {
 public:
  Summer(ShardIndex shard, Parallel parallel);
  Summer(Summer&&) noexcept;
  Summer& operator=(Summer&&) noexcept;
  ~Summer();

  // For the `counted` tables, the sum also says how many steps pushed to each key. Throws
  // InvalidArgument if slices disagree on a table's shape, and is then of no more use.
  void Add(std::span<const Payload> slices, const std::set<TableId>& counted = {});
  // Returns the sum as a slice that names no row twice, and starts again from nothing.
  Payload Finish();
  // Of the sum's keys and values so far.
  size_t bytes() const;
  // The sparse rows that it would have with this slice too, as headers.
  std::vector<SectionHeader> SparseRowsWith(const Payload& slice);

 private:
  struct Sum;

  Sum* Touch(const SectionHeader& section);

  Parallel parallel_;
  // By table and first float. They outlive a round, to size the next one's index.
  std::map<std::pair<TableId, uint32_t>, std::unique_ptr<Sum>> sums_;
  std::vector<Sum*> touched_;  // In this round.
  uint64_t slices_ = 0;
};

}  // namespace paceline

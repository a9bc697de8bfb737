#pragma once

#include <vector>

#include "core/model/dense_table.h"

namespace paceline {

// A dense table with a moving average. Its images hold each weight beside its lag, as rows of two
// floats, so that a restore cannot be taken for an assignment.
class AveragedDenseTable final : public DenseTable {
 public:
  AveragedDenseTable(const pb::TableSpec& spec, ShardIndex shard, const Parallel& parallel);

  uint64_t Apply(std::span<const Section> delta, const TableUpdate& update,
                 const Parallel& parallel) override;
  uint64_t Assign(const Section& section, int64_t clock) override;
  void PlanAnswer(const Section& query, Drafts& answer) const override;
  FrozenTable Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const override;
  std::unique_ptr<PinnedTable> Pin() const override;
  size_t bytes() const override { return DenseTable::bytes() + lag_bytes_; }

  // Brings the lags' stamp up to date. Images need it equal on all shards that have a part, so call
  // it on each before a change that may reach only some. Returns a fingerprint.
  uint64_t FadeLags();

 private:
  class Pinned;

  // One for each page. Holding them makes the next change take new pages.
  Drafts ShareWeights() const;
  uint64_t Follow(const Drafts& before, MovingAverage::Change change, const Parallel& parallel);
  uint64_t Restore(const Section& pairs, int64_t clock);

  std::vector<Page> lags_;
  uint32_t first_ = 0;  // The stripe's place in the table.
  size_t lag_bytes_ = 0;
  uint64_t changes_ = 0;
};

}  // namespace paceline

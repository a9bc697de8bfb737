#pragma once

#include <optional>
#include <vector>

#include "core/model/page.h"
#include "core/model/shampoo.h"
#include "core/model/sharding.h"
#include "core/model/stored_table.h"

namespace paceline {

// A stripe of a dense table, in copy-on-write pages of one part each. Answers share the pages.
class DenseTable : public StoredTable {
 public:
  DenseTable(const pb::TableSpec& spec, ShardIndex shard, const Parallel& parallel);

  uint64_t Apply(std::span<const Section> delta, const TableUpdate& update,
                 const Parallel& parallel) override;
  uint64_t Assign(const Section& section, int64_t clock) override;
  uint64_t Adopt(const Section& assigned, const UpdateRule& adoption) override;
  void ChangeOptimizer(const pb::TableSpec& spec, bool resets_state,
                       const Parallel& parallel) override;
  void PlanAnswer(const Section& query, Drafts& answer) const override;
  FrozenTable Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const override;
  std::unique_ptr<PinnedTable> Pin() const override;
  std::unique_ptr<StoredTable> CopyFor(std::span<const uint64_t> keys,
                                       int64_t clock) const override;
  void TakeChores(Chores& chores) override;
  // Assigns what brings the weights within the constraint, and returns a fingerprint. A section may
  // end amid a row, so Assign cannot do that itself.
  uint64_t Constrain(int64_t clock);
  size_t rows() const override { return 0; }
  size_t bytes() const override {
    return planes_.size() * stripe_.size() * sizeof(float) + (shampoo_ ? shampoo_->bytes() : 0);
  }

 private:
  class Pinned;

  DenseTable(const pb::TableSpec& spec, Stripe stripe) : StoredTable(spec), stripe_(stripe) {}

  // Adds any `moves`, which are for the whole stripe, after the rule.
  uint64_t ApplyToPage(const Section& sum, const UpdateRule& rule, std::span<const float> moves);
  // Calls `write` with runs that begin at a float of the stripe, and must replace what is there.
  template <typename Write>
  void ForEachRunOutside(const Write& write) const;
  void WriteRun(uint32_t plane, size_t at, std::span<const float> values);
  uint64_t ConstrainInPlace();
  void ResetState(const Parallel& parallel);
  Draft SharePage(const std::vector<Page>& pages, uint32_t plane, uint32_t page) const;
  void AnswerFrom(const std::vector<Page>& weights, const Section& query, Drafts& answer) const;

  ShardIndex shard_;
  Stripe stripe_;
  std::vector<std::vector<Page>> planes_;  // The weights' pages, then those of each state.
  std::optional<ShampooBlocks> shampoo_;
};

}  // namespace paceline

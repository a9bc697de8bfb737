#pragma once

#include <vector>

#include "core/model/admission.h"
#include "core/model/initializer.h"
#include "core/model/row_layout.h"
#include "core/model/row_map.h"
#include "core/model/stored_table.h"

namespace paceline {

// The written rows of a sparse table. A row counts as gone from the clock at which it expires, so
// when its memory is swept up makes no difference to any read, update, image or digest.
class SparseTable final : public StoredTable {
 public:
  SparseTable(const pb::TableSpec& spec, ShardIndex shard);
  // A copy under another expiry. All that is alive at `clock` counts as pushed then.
  SparseTable(const SparseTable& old, const pb::TableSpec& spec, ShardIndex shard, int64_t clock);

  uint64_t Apply(std::span<const Section> delta, const TableUpdate& update,
                 const Parallel& parallel) override;
  uint64_t Assign(const Section& section, int64_t clock) override;
  std::optional<int64_t> SweepInterval() const override;
  void Sweep(int64_t clock, int64_t passed,
             const std::function<void(uint64_t key)>& before_erasing) override;
  void PlanAnswer(const Section& query, Drafts& answer) const override;
  void FillAnswer(std::span<const uint64_t> keys, int64_t clock, float* values) const override;
  size_t GrowthFrom(std::span<const uint64_t> keys) const override;
  void Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const override;
  std::unique_ptr<PinnedTable> Pin() const override;
  size_t rows() const override { return rows_.size(); }
  size_t bytes() const override { return rows_.bytes() + admission_.bytes(); }

  // Gives each key's row, or null if it has none at that clock. Takes kBatchRows keys at most.
  void Locate(std::span<const uint64_t> keys, int64_t clock, const float** rows) const;
  const RowLayout& layout() const { return layout_; }
  const Initializer& initializer() const { return initializer_; }
  const RowMap& row_map() const { return rows_; }

  // Judges rows at one clock.
  struct Expiry {
    uint32_t stamp = 0;
    int64_t after = 0;
    int64_t clock = 0;

    bool Covers(const float* row) const {
      return after > 0 && SinceStamp(row[stamp], clock) > after;
    }
  };

 private:
  Expiry ExpiryAt(int64_t clock) const {
    return {layout_.clock_stamp, spec().expire_after(), clock};
  }
  int64_t SweepPeriod() const;
  uint64_t HoldBack(std::span<const Section> delta, std::span<Slot> slots,
                    const TableUpdate& update);
  uint64_t UpdateRows(const Section& sum, const Slot* slots, const TableUpdate& update) const;
  void ResetState(float* row) const;

  RowLayout layout_;
  Initializer initializer_;
  float initial_state_;
  RowMap rows_;
  Admission admission_;
  Slot next_to_sweep_ = 0;
};

}  // namespace paceline

#pragma once

#include <vector>

#include "model/initializer.h"
#include "model/row_layout.h"
#include "model/row_map.h"
#include "model/stored_table.h"

namespace paceline {

// The written rows of a sparse table. A row counts as gone from the clock at which it expires, so
// when its memory is swept up makes no difference to any read, update, image or digest.
class SparseTable final : public StoredTable {
 public:
  explicit SparseTable(const pb::TableSpec& spec);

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
  size_t bytes() const override { return rows_.bytes(); }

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
  uint64_t UpdateRows(const Section& sum, const Slot* slots, const TableUpdate& update) const;
  void ResetState(float* row) const;

  RowLayout layout_;
  Initializer initializer_;
  float initial_state_;
  RowMap rows_;
  Slot next_to_sweep_ = 0;
};

}  // namespace paceline

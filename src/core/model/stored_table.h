#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/parallel.h"
#include "core/model/constraint.h"
#include "core/model/moving_average.h"
#include "core/model/optimizer.h"
#include "core/model/slice_format.h"

namespace paceline {

// A table's progress is the sum of its rounds' shares, counted in these parts of a clock.
constexpr uint64_t kProgressPerClock = uint64_t{1} << 24;

inline uint64_t ProgressOf(double share) {
  if (!(share > 0)) return 0;
  return std::max<int64_t>(std::llround(share * kProgressPerClock), 1);
}

// Work that later rounds need. Any thread may do it at any time, or they do it themselves.
using Chores = std::vector<std::function<void()>>;

// What a frozen table holds that the live one does not, or may after its next round. Rows that have
// yet to change are left out.
using CopiedBytes = std::function<size_t()>;

struct Pieces {
  size_t count = 0;
  std::function<Payload(size_t)> make;
};

// Gives a frozen table's changes since a marked version, as ListedRows. None if it lacks that mark.
using ChangeFinder =
    std::function<std::optional<Pieces>(uint64_t version, uint64_t origin, const Parallel&)>;

struct FrozenTable {
  CopiedBytes copied_bytes;
  ChangeFinder find_changes = nullptr;  // Null if it has no marks.
};

// An answer is planned, laid out, and then filled where the plan had no values ready. Here and
// below, `clock` is the one by which rows expire.
class TableReader {
 public:
  TableReader() = default;
  TableReader(const TableReader&) = delete;
  TableReader& operator=(const TableReader&) = delete;
  virtual ~TableReader() = default;

  virtual void PlanAnswer(const Section& query, Drafts& answer) const = 0;
  virtual void FillAnswer(std::span<const uint64_t> /*keys*/, int64_t /*clock*/,
                          float* /*values*/) const {}
  virtual void FillAverages(std::span<const uint64_t> keys, int64_t clock, float* values) const {
    FillAnswer(keys, clock, values);
  }
  virtual size_t bytes() const = 0;
  // After each of these, stamps that were listed before no longer tell which rows are alive.
  virtual uint64_t expiry_changes() const { return 0; }
};

// A table's weights as they were at one moment. The table must outlive it.
class PinnedTable : public TableReader {
 public:
  struct Listing {
    int64_t clock = 0;
    const PinnedTable* since = nullptr;  // An earlier pin of the table, to list only changes.
    size_t changes = 0;                  // How many rows it had preserved when this was pinned.
    bool keys_only = false;
    bool averaged = false;
    uint64_t since_marked = 0;  // In place of `since`: a version that the table can recall.
  };

  // Appends about a part's worth of rows, from a position that is 0 at first and means the same on
  // every replica. Returns the next position, or 0 at the end.
  virtual uint32_t List(const Listing& listing, uint32_t position, Drafts& drafts) const = 0;
  virtual size_t preserved_rows() const { return 0; }
  // Call before these rows change or go.
  virtual void Preserve(std::span<const uint64_t> /*keys*/, int64_t /*clock*/) {}
};

// One table's part in one round.
struct TableUpdate {
  RuleForShare rule;
  double share = 1;
  int64_t clock_before = 0;
  int64_t clock_after = 0;
  const TableRound* round = nullptr;
  bool sketches_counts = false;
  bool turns_packed_rows = false;
};

// One shard's part of one table. The sections that it is given must fit its shape.
class StoredTable : public TableReader {
 public:
  explicit StoredTable(const pb::TableSpec& spec)
      : spec_(spec), id_(TableIdOf(spec.name())), average_(spec), constraint_(spec) {}

  const pb::TableSpec& spec() const { return spec_; }
  // Rows must keep their layout and their expiry.
  void set_spec(const pb::TableSpec& spec) {
    spec_ = spec;
    constraint_ = Constraint(spec);
  }
  const Constraint& constraint() const { return constraint_; }
  TableId id() const { return id_; }
  uint64_t progress() const { return progress_; }
  void set_progress(uint64_t progress) { progress_ = progress; }
  const MovingAverage& average() const { return average_; }
  MovingAverage& average() { return average_; }

  // Both return a fingerprint of what they wrote.
  virtual uint64_t Apply(std::span<const Section> delta, const TableUpdate& update,
                         const Parallel& parallel) = 0;
  virtual uint64_t Assign(const Section& section, int64_t clock) = 0;
  // Runs an optimizer's adoption where this section of weights has just been assigned.
  virtual uint64_t Adopt(const Section& /*assigned*/, const UpdateRule& /*adoption*/) { return 0; }
  // A quicker Assign for a new table's image. False if it does not take such a section. Rows that
  // it has taken cannot be read or changed until EndLoading.
  virtual bool LoadRows(const Section& /*section*/) { return false; }
  virtual void EndLoading(const Parallel& /*parallel*/) {}

  // Takes a spec that differs only in its optimizer. Unless the state is reset, the two must share
  // it. The weights and their average stay.
  virtual void ChangeOptimizer(const pb::TableSpec& spec, bool resets_state,
                               const Parallel& parallel) = 0;

  virtual void ForgetCounts(std::span<const uint64_t> /*keys*/) {}
  // What rounds up to release 0.3.0 did once very many keys awaited admission.
  virtual void SketchLargeCounts() {}
  // See RowHistory.
  virtual void Mark(uint64_t /*version*/, uint64_t /*origin*/,
                    std::span<const uint64_t> /*followed*/) {}
  virtual void ForgetMarks() {}
  virtual bool RecallsChangesSince(uint64_t /*version*/) const { return false; }
  virtual void TakeChores(Chores& /*chores*/) {}

  // In how many clocks a sweep is worth its cost. None while no row can expire.
  virtual std::optional<int64_t> SweepInterval() const { return std::nullopt; }
  // Frees the expired rows among a part of the table that suits the clocks `passed` since the last.
  virtual void Sweep(int64_t /*clock*/, int64_t /*passed*/,
                     const std::function<void(uint64_t key)>& /*before_erasing*/) {}

  // How many live rows this object has given up to make room.
  virtual uint64_t evictions() const { return 0; }
  // What would be freed if every row expired.
  virtual size_t expiring_bytes() const { return 0; }
  // About how many bytes writing these rows would add.
  virtual size_t GrowthFrom(std::span<const uint64_t> /*keys*/) const { return 0; }
  virtual FrozenTable Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const = 0;
  virtual std::unique_ptr<PinnedTable> Pin() const = 0;
  // Weights and state to try updates on: of these rows, or of a whole dense table.
  virtual std::unique_ptr<StoredTable> CopyFor(std::span<const uint64_t> keys,
                                               int64_t clock) const = 0;
  virtual size_t rows() const = 0;

 private:
  pb::TableSpec spec_;
  TableId id_;
  uint64_t progress_ = 0;
  MovingAverage average_;
  Constraint constraint_;
};

}  // namespace paceline

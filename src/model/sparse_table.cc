#include "model/sparse_table.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <iterator>

#include "model/kernels.h"
#include "model/vectorize.h"
#include "model/work_sharing.h"

namespace paceline {
namespace {

// Sweeps of the whole table in `expire_after` clocks. Expired rows add about 1/kSweeps to memory.
constexpr int64_t kSweeps = 8;
// Progress stamps count these parts of a clock.
constexpr int32_t kTicksPerClock = 1024;

uint64_t TicksOf(uint64_t progress) { return progress / (kProgressPerClock / kTicksPerClock); }

// A row's gradient stands for all the time since its last one, up to a clock: in lockstep a rare
// row gets a whole update each time, and short rounds must not shrink that.
class RowRules {
 public:
  RowRules(const TableUpdate& update, uint64_t progress)
      : update_(update),
        now_(TicksOf(progress)),
        of_round_(update.rule(update.share)),
        of_clock_(update.share >= 1 ? of_round_ : update.rule(1)) {}

  const UpdateRule& of_round() const { return of_round_; }

  const UpdateRule& Since(float stamp) {
    const int32_t ticks = SinceStamp(stamp, now_);
    if (ticks < 0 || ticks >= kTicksPerClock) return of_clock_;
    if (ticks <= update_.share * kTicksPerClock + 1) return of_round_;
    if (ticks != last_ticks_) last_ = update_.rule(static_cast<double>(ticks) / kTicksPerClock);
    last_ticks_ = ticks;
    return last_;
  }

 private:
  const TableUpdate& update_;
  uint64_t now_;
  UpdateRule of_round_;
  UpdateRule of_clock_;
  UpdateRule last_;
  int32_t last_ticks_ = -1;
};

Payload PieceOf(SectionHeader header, std::span<const FrozenRows::Entry> entries,
                SparseTable::Expiry expiry) {
  std::vector<uint64_t> keys;
  std::vector<const float*> rows;
  for (const auto [key, row] : entries) {
    if (expiry.Covers(row)) continue;
    keys.push_back(key);
    rows.push_back(row);
  }
  header.rows = keys.size();
  Drafts drafts;
  if (!keys.empty()) drafts.push_back({header});
  Payload piece = LayOutSlice(drafts);
  for (const Draft& draft : drafts) {
    std::ranges::copy(keys, draft.keys.begin());
    GatherRows(rows, header.width, draft.values.data());
  }
  return piece;
}

// Keeps what a read would have given for each row that has changed since.
class PinnedRows final : public PinnedTable {
 public:
  explicit PinnedRows(const SparseTable& table)
      : table_(table), dim_(table.spec().dim()), saved_(dim_) {}

  void Preserve(std::span<const uint64_t> keys, int64_t clock) override {
    std::vector<Slot> slots(keys.size());
    saved_.Find(keys, slots.data());
    saved_.AddMissing(keys, slots.data());
    std::vector<uint64_t> new_keys;
    std::vector<float*> rows;
    for (size_t i = 0; i < keys.size(); ++i) {
      if ((slots[i] & kFresh) == 0) continue;
      new_keys.push_back(keys[i]);
      rows.push_back(saved_.Row(slots[i] & ~kFresh));
    }
    if (rows.empty()) return;
    const Buffer values(rows.size() * dim_ * sizeof(float));
    table_.FillAnswer(new_keys, clock, values.As<float>().data());
    ScatterRowsChecked(values.As<float>().data(), dim_, rows, kMaxFloat);
  }

  void PlanAnswer(const Section& query, Drafts& answer) const override {
    table_.PlanAnswer(query, answer);
  }

  void FillAnswer(std::span<const uint64_t> keys, int64_t clock, float* values) const override {
    table_.FillAnswer(keys, clock, values);
    std::vector<Slot> slots(keys.size());
    saved_.Find(keys, slots.data());
    for (size_t i = 0; i < keys.size(); ++i) {
      if (slots[i] != kNoSlot) std::copy_n(saved_.Row(slots[i]), dim_, values + i * dim_);
    }
  }

  size_t bytes() const override { return saved_.bytes(); }

 private:
  const SparseTable& table_;
  size_t dim_;
  RowMap saved_;
};

}  // namespace

SparseTable::SparseTable(const pb::TableSpec& spec)
    : StoredTable(spec),
      layout_(spec),
      initializer_(spec),
      initial_state_(ToFloat(StateOf(spec.optimizer()).start)),
      rows_(layout_.width) {}

uint64_t SparseTable::Apply(std::span<const Section> delta, const TableUpdate& update,
                            const Parallel& parallel) {
  absl::InlinedVector<size_t, 4> starts = {0};
  for (const Section& sum : delta) starts.push_back(starts.back() + sum.rows);
  const Buffer scratch(starts.back() * sizeof(Slot));
  const std::span<Slot> slots = scratch.As<Slot>();
  const size_t bytes = slots.size() * (sizeof(uint64_t) + layout_.width * sizeof(float));

  ShareWork(parallel, bytes, delta.size(),
            [&](size_t i) { rows_.Find(delta[i].keys, &slots[starts[i]]); });
  for (size_t i = 0; i < delta.size(); ++i) rows_.AddMissing(delta[i].keys, &slots[starts[i]]);
  rows_.Unshare(slots, parallel);
  std::atomic<uint64_t> fingerprint = 0;
  ShareWork(parallel, bytes, delta.size(),
            [&](size_t i) { fingerprint += UpdateRows(delta[i], &slots[starts[i]], update); });
  return fingerprint;
}

uint64_t SparseTable::UpdateRows(const Section& sum, const Slot* slots,
                                 const TableUpdate& update) const {
  const Expiry expired = ExpiryAt(update.clock_before);  // As the round's readers saw it.
  const size_t dim = layout_.dim;
  RowRules rules(update, progress());
  uint64_t fingerprint = 0;
  for (size_t i = 0; i < sum.rows; ++i) {
    if (i + kPrefetchRows < sum.rows) {
      PrefetchRow(rows_.Row(slots[i + kPrefetchRows] & ~kFresh), layout_.width);
    }
    float* row = rows_.Row(slots[i] & ~kFresh);
    if ((slots[i] & kFresh) != 0 || expired.Covers(row)) {
      initializer_.FillRow(sum.keys[i], {row, dim});
      ResetState(row);
    }
    const bool stamped = layout_.progress_stamp != 0;
    Planes planes = {row};
    for (size_t plane = 1; plane <= layout_.planes; ++plane) planes[plane] = row + plane * dim;
    (stamped ? rules.Since(row[layout_.progress_stamp]) : rules.of_round())
        .Apply(sum.Row(i), planes);
    if (stamped) row[layout_.progress_stamp] = StampOf(TicksOf(progress()));
    if (layout_.clock_stamp != 0) row[layout_.clock_stamp] = StampOf(update.clock_after);
    fingerprint += Fingerprint({row, dim + layout_.state}, sum.keys[i] ^ id());
  }
  return fingerprint;
}

void SparseTable::ResetState(float* row) const {
  std::fill_n(row + layout_.dim, layout_.state, initial_state_);
  if (layout_.progress_stamp != 0) {
    // As if last written a clock ago, or when the table began.
    row[layout_.progress_stamp] =
        StampOf(TicksOf(progress() - std::min(progress(), kProgressPerClock)));
  }
}

uint64_t SparseTable::Assign(const Section& section, int64_t clock) {
  const Expiry expired = ExpiryAt(clock);
  std::vector<Slot> slots(section.rows);
  rows_.Find(section.keys, slots.data());
  rows_.AddMissing(section.keys, slots.data());
  rows_.Unshare(slots, RunInTurn);
  uint64_t fingerprint = 0;
  for (size_t i = 0; i < section.rows; ++i) {
    float* row = rows_.Row(slots[i] & ~kFresh);
    std::ranges::copy(section.Row(i), row);
    if (section.width < layout_.width) {
      if ((slots[i] & kFresh) != 0 || expired.Covers(row)) ResetState(row);
      if (layout_.clock_stamp != 0) row[layout_.clock_stamp] = StampOf(clock);
    }
    fingerprint += Fingerprint(section.Row(i), section.keys[i] ^ id());
  }
  return fingerprint;
}

int64_t SparseTable::SweepPeriod() const {
  return std::max<int64_t>(spec().expire_after() / kSweeps, 1);
}

std::optional<int64_t> SparseTable::SweepInterval() const {
  if (spec().expire_after() == 0 || rows() == 0) return std::nullopt;
  const auto batches = static_cast<int64_t>((rows() + kBatchRows - 1) / kBatchRows);
  return std::max<int64_t>(SweepPeriod() / batches, 1);
}

void SparseTable::Sweep(int64_t clock, int64_t passed,
                        const std::function<void(uint64_t key)>& before_erasing) {
  const Expiry expired = ExpiryAt(clock);
  const int64_t period = SweepPeriod();
  // Downwards, so that the row which Erase moves into a gap has been looked at already.
  size_t visits = (rows_.size() * std::min(passed, period) + period - 1) / period;
  for (; visits > 0; --visits) {
    if (next_to_sweep_ == 0) next_to_sweep_ = rows_.size();
    const Slot slot = --next_to_sweep_;
    if (slot >= kPrefetchRows) __builtin_prefetch(rows_.Row(slot - kPrefetchRows) + expired.stamp);
    if (!expired.Covers(rows_.Row(slot))) continue;
    before_erasing(rows_.Key(slot));
    rows_.Erase(slot);
  }
}

void SparseTable::PlanAnswer(const Section& query, Drafts& answer) const {
  AppendDrafts(AnswerTo(query), answer);
}

void SparseTable::FillAnswer(std::span<const uint64_t> keys, int64_t clock, float* values) const {
  const Expiry expired = ExpiryAt(clock);
  const size_t dim = layout_.dim;
  std::array<Slot, kBatchRows> slots;
  std::array<const float*, kBatchRows> rows;
  for (size_t done = 0; done < keys.size(); done += kBatchRows) {
    const auto batch = keys.subspan(done, std::min(kBatchRows, keys.size() - done));
    float* out = values + done * dim;
    rows_.Find(batch, slots.data());
    for (size_t i = 0; i < batch.size(); ++i) {
      rows[i] = slots[i] == kNoSlot ? nullptr : rows_.Row(slots[i]);
      if (rows[i] != nullptr) __builtin_prefetch(rows[i] + expired.stamp);
    }
    for (size_t i = 0; i < batch.size(); ++i) {
      if (rows[i] != nullptr && !expired.Covers(rows[i])) continue;
      initializer_.FillRow(batch[i], {out + i * dim, dim});
      rows[i] = out + i * dim;
    }
    GatherRows({rows.data(), batch.size()}, dim, out);
  }
}

size_t SparseTable::GrowthFrom(std::span<const uint64_t> keys) const {
  std::vector<Slot> slots(keys.size());
  rows_.Find(keys, slots.data());
  return std::ranges::count(slots, kNoSlot) *
         (layout_.width * sizeof(float) + 2 * sizeof(uint64_t));
}

std::unique_ptr<PinnedTable> SparseTable::Pin() const {
  return std::make_unique<PinnedRows>(*this);
}

void SparseTable::Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const {
  const std::shared_ptr<const FrozenRows> frozen = rows_.Freeze();
  const SectionHeader header = {.table = id(), .shape = layout_.dim, .width = layout_.width};
  for (size_t batch = 0; batch < frozen->batches(); ++batch) {
    pieces.emplace_back([header, frozen, batch, expired = ExpiryAt(clock)] {
      Payload piece;
      frozen->Visit(batch, [&](auto entries) { piece = PieceOf(header, entries, expired); });
      return piece;
    });
  }
}

}  // namespace paceline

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
  RowRules(const RoundOptimizer& optimizer, uint64_t progress)
      : optimizer_(optimizer),
        now_(TicksOf(progress)),
        of_round_(optimizer.Rule(optimizer.share())),
        of_clock_(optimizer.Rule(std::max(optimizer.share(), 1.0))) {}

  const UpdateRule& of_round() const { return of_round_; }

  const UpdateRule& Since(float stamp) {
    const int32_t ticks = SinceStamp(stamp, now_);
    if (ticks < 0 || ticks >= kTicksPerClock) return of_clock_;
    if (ticks <= optimizer_.share() * kTicksPerClock + 1) return of_round_;
    if (ticks != last_ticks_) last_ = optimizer_.Rule(static_cast<double>(ticks) / kTicksPerClock);
    last_ticks_ = ticks;
    return last_;
  }

 private:
  const RoundOptimizer& optimizer_;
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

}  // namespace

SparseTable::SparseTable(const pb::TableSpec& spec, int64_t clock)
    : StoredTable(spec, clock),
      layout_(spec),
      initializer_(spec),
      initial_state_(InitialState(spec)),
      rows_(layout_.width) {}

uint64_t SparseTable::Apply(std::span<const Section> delta, const RoundOptimizer& optimizer,
                            int64_t clock, const Parallel& parallel) {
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
  ShareWork(parallel, bytes, delta.size(), [&](size_t i) {
    fingerprint += UpdateRows(delta[i], &slots[starts[i]], optimizer, clock);
  });
  return fingerprint;
}

uint64_t SparseTable::UpdateRows(const Section& sum, const Slot* slots,
                                 const RoundOptimizer& optimizer, int64_t clock) const {
  const Expiry expired = expiry();  // As the round's readers saw it.
  const size_t dim = layout_.dim;
  RowRules rules(optimizer, progress());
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
    Optimize(stamped ? rules.Since(row[layout_.progress_stamp]) : rules.of_round(), sum.Row(i),
             {row, row + dim, layout_.state > dim ? row + 2 * dim : nullptr});
    if (stamped) row[layout_.progress_stamp] = StampOf(TicksOf(progress()));
    if (layout_.clock_stamp != 0) row[layout_.clock_stamp] = StampOf(clock);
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
  if (layout_.clock_stamp != 0) row[layout_.clock_stamp] = StampOf(clock());
}

uint64_t SparseTable::Assign(const Section& section) {
  std::vector<Slot> slots(section.rows);
  rows_.Find(section.keys, slots.data());
  rows_.AddMissing(section.keys, slots.data());
  rows_.Unshare(slots, RunInTurn);
  uint64_t fingerprint = 0;
  for (size_t i = 0; i < section.rows; ++i) {
    float* row = rows_.Row(slots[i] & ~kFresh);
    std::ranges::copy(section.Row(i), row);
    if (section.width < layout_.width) ResetState(row);
    fingerprint += Fingerprint(section.Row(i), section.keys[i] ^ id());
  }
  return fingerprint;
}

void SparseTable::AdvanceClock(int64_t clock) {
  const int64_t passed = clock - this->clock();
  StoredTable::AdvanceClock(clock);
  const Expiry expired = expiry();
  if (expired.after == 0 || passed == 0) return;
  const int64_t period = std::max<int64_t>(expired.after / kSweeps, 1);
  // Downwards, so that the row which Erase moves into a gap has been looked at already.
  size_t visits = (rows_.size() * std::min(passed, period) + period - 1) / period;
  for (; visits > 0; --visits) {
    if (next_to_sweep_ == 0) next_to_sweep_ = rows_.size();
    const Slot slot = --next_to_sweep_;
    if (slot >= kPrefetchRows) __builtin_prefetch(rows_.Row(slot - kPrefetchRows) + expired.stamp);
    if (expired.Covers(rows_.Row(slot))) rows_.Erase(slot);
  }
}

void SparseTable::PlanAnswer(const Section& query, Drafts& answer) const {
  AppendDrafts(AnswerTo(query), answer);
}

void SparseTable::FillAnswer(std::span<const uint64_t> keys, float* values) const {
  const Expiry expired = expiry();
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

void SparseTable::Freeze(std::vector<PieceMaker>& pieces) const {
  const std::shared_ptr<const FrozenRows> frozen = rows_.Freeze();
  const SectionHeader header = {.table = id(), .shape = layout_.dim, .width = layout_.width};
  for (size_t batch = 0; batch < frozen->batches(); ++batch) {
    pieces.emplace_back([header, frozen, batch, expired = expiry()] {
      Payload piece;
      frozen->Visit(batch, [&](auto entries) { piece = PieceOf(header, entries, expired); });
      return piece;
    });
  }
}

}  // namespace paceline

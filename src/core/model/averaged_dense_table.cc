#include "core/model/averaged_dense_table.h"

#include <algorithm>
#include <atomic>

#include "core/model/kernels.h"
#include "core/model/row_layout.h"
#include "core/model/work_sharing.h"

namespace paceline {
namespace {

Payload PairUp(const Section& weights, const Page& lags) {
  Draft pairs{weights.header()};
  pairs.width = 2;
  pairs.plane = kAveragePlane;
  Payload piece = LayOutSlice({&pairs, 1});
  for (size_t i = 0; i < weights.rows; ++i) {
    pairs.values[2 * i] = weights.values[i];
    pairs.values[2 * i + 1] = lags.floats()[i];
  }
  return piece;
}

}  // namespace

class AveragedDenseTable::Pinned final : public PinnedTable {
 public:
  explicit Pinned(const AveragedDenseTable& table)
      : table_(table),
        weights_(table.DenseTable::Pin()),
        lags_(table.lags_),
        average_(table.average()),
        changes_(table.changes_) {}

  void PlanAnswer(const Section& query, Drafts& answer) const override {
    const size_t first = answer.size();
    weights_->PlanAnswer(query, answer);
    if (query.plane == kAveragePlane) AddLags(std::span(answer).subspan(first));
  }

  // Every round counts as a change of the table, since it moves the average.
  uint32_t List(const Listing& listing, uint32_t page, Drafts& drafts) const override {
    const auto* since = static_cast<const Pinned*>(listing.since);
    if (since != nullptr && since->changes_ == changes_ &&
        (!listing.averaged || since->average_.has_caught_up())) {
      return 0;
    }
    const size_t first = drafts.size();
    const uint32_t next = weights_->List({.keys_only = listing.keys_only}, page, drafts);
    if (listing.averaged) AddLags(std::span(drafts).subspan(first));
    return next;
  }

  size_t bytes() const override { return weights_->bytes() + table_.lag_bytes_; }

 private:
  void AddLags(std::span<Draft> pages) const {
    for (Draft& page : pages) {
      const Buffer averages(page.ready_values.size());
      average_.ReadRun(page.ready_values.As<float>(),
                       lags_[(page.first - table_.first_) / kPartFloats].floats().data(),
                       averages.As<float>().data());
      page.ready_values = averages.Share();
    }
  }

  const AveragedDenseTable& table_;
  std::unique_ptr<PinnedTable> weights_;
  std::vector<Page> lags_;
  MovingAverage average_;
  uint64_t changes_;
};

AveragedDenseTable::AveragedDenseTable(const pb::TableSpec& spec, ShardIndex shard,
                                       const Parallel& parallel)
    : DenseTable(spec, shard, parallel) {
  for (const Draft& page : ShareWeights()) {
    if (lags_.empty()) first_ = page.first;
    std::ranges::fill(lags_.emplace_back(page.ready_values.size()).floats(), 0);
    lag_bytes_ += page.ready_values.size();
  }
}

Drafts AveragedDenseTable::ShareWeights() const {
  const std::unique_ptr<PinnedTable> weights = DenseTable::Pin();
  Drafts pages;
  for (uint32_t next = weights->List({}, 0, pages); next != 0;)
    next = weights->List({}, next, pages);
  return pages;
}

uint64_t AveragedDenseTable::Apply(std::span<const Section> delta, const TableUpdate& update,
                                   const Parallel& parallel) {
  const Drafts before = ShareWeights();
  const uint64_t fingerprint = DenseTable::Apply(delta, update, parallel);
  return fingerprint + Follow(before, MovingAverage::Change::kRound, parallel);
}

uint64_t AveragedDenseTable::Assign(const Section& section, int64_t clock) {
  const bool is_run = section.kind == SectionKind::kDense;
  if (is_run && section.plane == kAveragePlane) return Restore(section, clock);
  if (!is_run || section.plane != 0) return DenseTable::Assign(section, clock);
  const Drafts before = ShareWeights();
  const uint64_t fingerprint = DenseTable::Assign(section, clock);
  return fingerprint + Follow(before, MovingAverage::Change::kAssignment, RunInTurn);
}

uint64_t AveragedDenseTable::FadeLags() {
  return Follow(ShareWeights(), MovingAverage::Change::kAssignment, RunInTurn);
}

uint64_t AveragedDenseTable::Follow(const Drafts& before, MovingAverage::Change change,
                                    const Parallel& parallel) {
  const Drafts after = ShareWeights();
  std::atomic<uint64_t> fingerprint = 0;
  ShareWork(parallel, lag_bytes_, lags_.size(), [&](size_t page) {
    const std::span<const float> old_weights = before[page].ready_values.As<float>();
    const float* weights = after[page].ready_values.As<float>().data();
    if (weights == old_weights.data() && average().is_stamped()) return;
    const Page shared = lags_[page].Detach();
    const std::span<float> lags = lags_[page].floats();
    average().FollowRun(old_weights, weights, (shared.size() > 0 ? shared.floats() : lags).data(),
                        lags.data(), change);
    fingerprint += Fingerprint(lags, id() + after[page].first);
  });
  average().Stamp();
  ++changes_;
  return fingerprint;
}

uint64_t AveragedDenseTable::Restore(const Section& pairs, int64_t clock) {
  std::vector<float> weights(pairs.rows);
  for (size_t i = 0; i < pairs.rows; ++i) {
    const size_t at = pairs.first - first_ + i;
    Page& page = lags_[at / kPartFloats];
    if (i == 0 || at % kPartFloats == 0) {
      const Page shared = page.Detach();
      std::ranges::copy(shared.floats(), page.floats().begin());
    }
    weights[i] = pairs.values[2 * i];
    page.floats()[at % kPartFloats] = pairs.values[2 * i + 1];
  }
  Section run{pairs.header(), {}, weights};
  run.width = 1;
  run.plane = 0;
  ++changes_;
  return Fingerprint(pairs.values, DenseTable::Assign(run, clock));
}

void AveragedDenseTable::PlanAnswer(const Section& query, Drafts& answer) const {
  if (query.plane == kAveragePlane) return Pinned(*this).PlanAnswer(query, answer);
  DenseTable::PlanAnswer(query, answer);
}

// A DenseTable's last pieces are its pages, plane by plane.
FrozenTable AveragedDenseTable::Freeze(int64_t clock, std::vector<PieceMaker>& pieces) const {
  FrozenTable frozen = DenseTable::Freeze(clock, pieces);
  const size_t first = pieces.size() - lags_.size() * (1 + StatePlanes(spec()));
  for (size_t page = 0; page < lags_.size(); ++page) {
    pieces[first + page] = [weights = std::move(pieces[first + page]), lags = lags_[page]] {
      const Payload piece = weights();
      return PairUp(DecodeSlice(piece).front(), lags);
    };
  }
  return frozen;
}

std::unique_ptr<PinnedTable> AveragedDenseTable::Pin() const {
  return std::make_unique<Pinned>(*this);
}

}  // namespace paceline

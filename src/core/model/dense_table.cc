#include "core/model/dense_table.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "core/model/initializer.h"
#include "core/model/kernels.h"
#include "core/model/row_layout.h"
#include "core/model/vectorize.h"
#include "core/model/work_sharing.h"

namespace paceline {
namespace {

// Its floats, which nobody shares any longer.
std::span<float> Owned(Page& page) {
  const Page old = page.Detach();
  std::ranges::copy(old.floats(), page.floats().begin());
  return page.floats();
}

}  // namespace

class DenseTable::Pinned final : public PinnedTable {
 public:
  explicit Pinned(const DenseTable& table) : table_(table), weights_(table.planes_.front()) {}

  void PlanAnswer(const Section& query, Drafts& answer) const override {
    table_.AnswerFrom(weights_, query, answer);
  }
  uint32_t List(const Listing& listing, uint32_t page, Drafts& drafts) const override {
    if (listing.keys_only || page >= weights_.size()) return 0;
    drafts.push_back(table_.SharePage(weights_, 0, page));
    return page + 1 == weights_.size() ? 0 : page + 1;
  }
  size_t bytes() const override { return table_.stripe_.size() * sizeof(float); }

 private:
  const DenseTable& table_;
  std::vector<Page> weights_;
};

DenseTable::DenseTable(const pb::TableSpec& spec, ShardIndex shard, const Parallel& parallel)
    : StoredTable(spec), shard_(shard), stripe_(StripeOf(spec, shard)) {
  std::vector<Page>& weights =
      planes_.emplace_back((stripe_.size() + kPartFloats - 1) / kPartFloats);
  const Initializer initializer(spec);
  ShareWork(parallel, stripe_.size() * sizeof(float), weights.size(), [&](size_t page) {
    const uint32_t first = stripe_.begin + page * kPartFloats;
    weights[page] = Page(std::min(kPartFloats, stripe_.end - first) * sizeof(float));
    initializer.FillRun(first, weights[page].floats());
  });
  ResetState(parallel);
  ConstrainInPlace();
}

void DenseTable::ResetState(const Parallel& parallel) {
  shampoo_.reset();
  if (TurnsBlocks(spec()) && stripe_.size() > 0) shampoo_.emplace(spec(), shard_);
  const size_t pages = planes_.front().size();
  planes_.resize(1);
  planes_.resize(1 + StatePlanes(spec()), std::vector<Page>(pages));
  const float initial_state = ToFloat(StateOf(spec().optimizer()).start);
  ShareWork(parallel, DenseTable::bytes(), pages, [&](size_t page) {
    for (std::vector<Page>& plane : std::span(planes_).subspan(1)) {
      plane[page] = Page(planes_.front()[page].size());
      std::ranges::fill(plane[page].floats(), initial_state);
    }
  });
}

void DenseTable::ChangeOptimizer(const pb::TableSpec& spec, bool resets_state,
                                 const Parallel& parallel) {
  set_spec(spec);
  if (resets_state) ResetState(parallel);
}

template <typename Write>
void DenseTable::ForEachRunOutside(const Write& write) const {
  if (!constraint().is_set()) return;
  const size_t row = spec().max_norm() > 0 ? spec().size() / spec().shape(0) : 1;
  const size_t most = std::max<size_t>(kPartFloats / row, 1) * row;
  const Buffer room(std::max<size_t>(std::min<size_t>(most, stripe_.size()), 1) * sizeof(float));
  for (size_t at = 0; at < stripe_.size(); at += most) {
    const std::span<float> run = room.As<float>().first(std::min(most, stripe_.size() - at));
    for (size_t done = 0; done < run.size();) {
      const auto held =
          planes_[0][(at + done) / kPartFloats].floats().subspan((at + done) % kPartFloats);
      const size_t count = std::min(held.size(), run.size() - done);
      std::copy_n(held.begin(), count, &run[done]);
      done += count;
    }
    const size_t unit = spec().max_norm() > 0 ? row : run.size();
    bool changed = false;
    for (size_t first = 0; first < run.size(); first += unit)
      changed |= constraint().Apply(run.subspan(first, unit));
    if (changed) write(at, run);
  }
}

uint64_t DenseTable::ConstrainInPlace() {
  uint64_t fingerprint = 0;
  ForEachRunOutside([&](size_t at, std::span<const float> run) {
    WriteRun(0, at, run);
    fingerprint += Fingerprint(run, id() + at);
  });
  return fingerprint;
}

uint64_t DenseTable::Constrain(int64_t clock) {
  uint64_t fingerprint = 0;
  ForEachRunOutside([&](size_t at, std::span<const float> run) {
    const SectionHeader header = {.kind = SectionKind::kDense,
                                  .rows = static_cast<uint32_t>(run.size()),
                                  .width = 1,
                                  .first = static_cast<uint32_t>(stripe_.begin + at)};
    fingerprint += Assign({header, {}, run}, clock);
  });
  return fingerprint;
}

// It shares the pages until either changes them.
std::unique_ptr<StoredTable> DenseTable::CopyFor(std::span<const uint64_t> /*keys*/,
                                                 int64_t /*clock*/) const {
  std::unique_ptr<DenseTable> copy(new DenseTable(spec(), stripe_));
  copy->planes_ = planes_;
  if (shampoo_) copy->shampoo_ = shampoo_->ForPreviews();
  copy->set_progress(progress());
  return copy;
}

uint64_t DenseTable::Apply(std::span<const Section> delta, const TableUpdate& update,
                           const Parallel& parallel) {
  UpdateRule rule = update.rule(update.share);
  std::atomic<uint64_t> fingerprint = 0;
  Buffer moves;
  if (shampoo_) {
    AdamFormula adam = AdamFor(*update.round);
    moves = Buffer(stripe_.size() * sizeof(float));
    const uint64_t before = progress() - std::min(progress(), ProgressOf(update.share));
    fingerprint = shampoo_->FindMoves({planes_[0], planes_[1], planes_[2], delta}, adam, before,
                                      progress(), parallel, moves.As<float>());
    adam.lr = 0;  // It only keeps its state.
    rule = RuleOf<2>(adam);
  }
  ShareWork(parallel, bytes(), delta.size(),
            [&](size_t i) { fingerprint += ApplyToPage(delta[i], rule, moves.As<float>()); });
  return fingerprint + ConstrainInPlace();
}

uint64_t DenseTable::ApplyToPage(const Section& sum, const UpdateRule& rule,
                                 std::span<const float> moves) {
  const size_t page = (sum.first - stripe_.begin) / kPartFloats;
  std::array<Page, kMaxPlanes> old;
  for (size_t plane = 0; plane < planes_.size(); ++plane)
    old[plane] = planes_[plane][page].Detach();
  uint64_t fingerprint = id() + sum.first;
  for (size_t done = 0; done < sum.rows; done += kTileFloats) {
    const size_t count = std::min(kTileFloats, sum.rows - done);
    Planes tiles = {};
    for (size_t plane = 0; plane < planes_.size(); ++plane) {
      tiles[plane] = &planes_[plane][page].floats()[done];
      if (old[plane].size() > 0) std::copy_n(&old[plane].floats()[done], count, tiles[plane]);
    }
    rule.Apply(sum.values.subspan(done, count), tiles);
    if (!moves.empty())
      AddRuns(tiles[0], moves.subspan(page * kPartFloats + done, count), tiles[0]);
    for (size_t plane = 0; plane < planes_.size(); ++plane) {
      fingerprint = Fingerprint({tiles[plane], count}, fingerprint);
    }
  }
  return fingerprint;
}

void DenseTable::TakeChores(Chores& chores) {
  if (shampoo_) shampoo_->TakeChores(chores);
}

uint64_t DenseTable::Assign(const Section& section, int64_t /*clock*/) {
  if (section.kind == SectionKind::kBlockState) return shampoo_.value().Assign(section);
  WriteRun(section.plane, section.first - stripe_.begin, section.values);
  return Fingerprint(section.values, Mix(id() + section.first) + section.plane);
}

// The state must give the weights as Constrain will leave them, so this takes whole rows.
uint64_t DenseTable::Adopt(const Section& assigned, const UpdateRule& adoption) {
  const size_t row = spec().max_norm() > 0 ? spec().size() / spec().shape(0) : 1;
  const size_t from = assigned.first - stripe_.begin;
  const size_t begin = from / row * row;
  std::vector<float> weights((from + assigned.rows + row - 1) / row * row - begin);
  for (size_t i = 0; i < weights.size(); ++i)
    weights[i] = planes_[0][(begin + i) / kPartFloats].floats()[(begin + i) % kPartFloats];
  const size_t unit = spec().max_norm() > 0 ? row : weights.size();
  for (size_t first = 0; first < weights.size(); first += unit)
    constraint().Apply(std::span(weights).subspan(first, unit));
  uint64_t fingerprint = 0;
  for (size_t done = 0; done < weights.size();) {
    const size_t at = begin + done;
    const size_t count = std::min(kPartFloats - at % kPartFloats, weights.size() - done);
    Planes runs = {&weights[done]};
    for (size_t plane = 1; plane < planes_.size(); ++plane)
      runs[plane] = &Owned(planes_[plane][at / kPartFloats])[at % kPartFloats];
    adoption.Apply(std::span(weights).subspan(done, count), runs);
    fingerprint += Fingerprint({runs[1], count}, id() + at);
    done += count;
  }
  return fingerprint;
}

void DenseTable::WriteRun(uint32_t plane, size_t at, std::span<const float> values) {
  for (std::span<const float> rest = values; !rest.empty();) {
    const std::span<float> room = Owned(planes_[plane][at / kPartFloats]).subspan(at % kPartFloats);
    const size_t count = std::min(room.size(), rest.size());
    std::copy_n(rest.begin(), count, room.begin());
    rest = rest.subspan(count);
    at += count;
  }
}

Draft DenseTable::SharePage(const std::vector<Page>& pages, uint32_t plane, uint32_t page) const {
  const Page& values = pages[page];
  return {{.table = id(),
           .kind = SectionKind::kDense,
           .shape = static_cast<uint32_t>(spec().size()),
           .rows = static_cast<uint32_t>(values.floats().size()),
           .width = 1,
           .first = stripe_.begin + page * kPartFloats,
           .plane = static_cast<uint16_t>(plane),
           .layout = LayoutMarkOf(spec())},
          values.Share()};
}

void DenseTable::PlanAnswer(const Section& query, Drafts& answer) const {
  AnswerFrom(planes_.front(), query, answer);
}

std::unique_ptr<PinnedTable> DenseTable::Pin() const { return std::make_unique<Pinned>(*this); }

void DenseTable::AnswerFrom(const std::vector<Page>& weights, const Section& query,
                            Drafts& answer) const {
  const uint32_t begin = query.first - stripe_.begin;
  for (uint32_t at = begin; at < begin + query.rows; at += kPartFloats) {
    answer.push_back(SharePage(weights, 0, at / kPartFloats));
  }
}

FrozenTable DenseTable::Freeze(int64_t /*clock*/, std::vector<PieceMaker>& pieces) const {
  if (shampoo_) shampoo_->Freeze(pieces);
  const size_t planes = planes_.size();
  for (uint32_t plane = 0; plane < planes; ++plane) {
    for (uint32_t page = 0; page < planes_[plane].size(); ++page) {
      pieces.emplace_back([frozen = SharePage(planes_[plane], plane, page)] {
        Draft draft = frozen;
        return LayOutSlice({&draft, 1});
      });
    }
  }
  return {[all = bytes()] { return all; }};
}

}  // namespace paceline

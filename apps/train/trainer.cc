#include "apps/train/trainer.h"

#include <fmt/format.h>

#include <algorithm>

#include "apps/train/model_reading.h"

namespace paceline {
namespace {

constexpr uint64_t kMicroBatches = 16;
// A young model moves so fast that even its rare rows must be fresh. See journal/early-rows.md.
constexpr int64_t kFreshClocks = 32;
constexpr uint64_t kClickRateSample = 4096;

Table DeclareTower(Worker& worker, const ClickLog& log, const TrainOptions& options) {
  Batch sample;
  const uint64_t stride = log.training_size() / kClickRateSample + 1;
  for (uint64_t i = 0; i < log.training_size(); i += stride) log.Load({i, i + 1}, sample);
  const std::vector<float> initial = InitialTower(sample, options.learning.seed);
  return worker.dense(options.TowerTable(), kTowerSize,
                      TowerTableOptions(options.learning, initial));
}

std::string DigestOf(const ClickLog& log) { return fmt::format("{:016x}", log.digest()); }

}  // namespace

Trainer::Trainer(const ClickLog& log, const TrainOptions& options, uint32_t index,
                 TrainCounters& counters)
    : log_(log),
      options_(options),
      index_(index),
      counters_(counters),
      worker_(connect(options.job, fmt::format("{}-{}", options.worker_prefix, index),
                      options.timeout)) {
  JoinModel();
  fingerprint_ = FingerprintOf(DigestOf(log), life_);
  if (options.audit) audit_.emplace(index, worker_.sparse(options.AuditTable(), 1));
}

void Trainer::JoinModel() {
  while (true) {
    const uint64_t rollback = worker_.position().rolled_back_at;
    try {
      DeclareTables();
      life_ = ReadLife(options_);
      return;
    } catch (const InvalidArgument&) {
      worker_.tables(options_.timeout);  // Another connection may have heard of a rollback first.
      if (worker_.position().rolled_back_at == rollback) throw;
    }
  }
}

void Trainer::DeclareTables() {
  const uint64_t rollback = worker_.position().rolled_back_at;
  rows_ = DeclareRows(worker_, options_, life_);
  tower_ = DeclareTower(worker_, log_, options_);
  for (const Table& table : {rows_, tower_}) worker_.set_bits(table, options_.bits);
  declared_after_ = rollback;
}

// The name stands for the data, so a second run goes on from wherever the first one stopped.
Pass Trainer::PassOf(uint32_t epoch) const {
  const bool prefetches = options_.reads == ReadPolicy::kPrefetched;
  return {.name = fmt::format("{}.{}.{}", options_.model, DigestOf(log_), epoch),
          .items = log_.training_size(),
          .batch = options_.batch,
          .fingerprint = fingerprint_,
          .ahead = prefetches ? options_.batch : 0,
          .may_be_finished = true};
}

void Trainer::Train(Time start) {
  if (options_.step_seconds > 0) {
    padding_.emplace(SlowSpells(options_.spells, options_.workers), index_, start,
                     options_.step_seconds);
  }
  const StepOptions step_options{
      .catch_up = options_.catch_up, .trim = options_.trim, .timeout = options_.timeout};
  // A rollback may reopen the pass of an earlier epoch.
  for (bool again = true; again;) {
    const uint64_t before = worker_.position().rolled_back_at;
    for (uint32_t epoch = 1; epoch <= options_.epochs; ++epoch) {
      const Pass pass = PassOf(epoch);
      for (auto step = Join(pass, step_options); step; step = worker_.next(pass, step_options)) {
        CountSettledSteps();
        TrainThroughRollback(*step);
      }
      if (worker_.stopped()) counters_.stopped = true;
    }
    again = worker_.position().rolled_back_at != before && options_.epochs > 1;
  }
  CountSettledSteps();
}

// A run that only scores must not change how the model reads its data, so this waits for a step.
// No worker trains before that, since another run may have settled a column otherwise. A rollback
// takes the record back.
void Trainer::KeepReading() {
  const uint64_t era = worker_.position().rolled_back_at + 1;
  const uint64_t saved_in = counters_.reading_saved_in;
  if (saved_in >= era) return;
  const auto before = saved_in == 0 ? options_.reading_before : std::nullopt;
  if (!SaveReading(worker_, options_, log_.reading(), life_, before) &&
      counters_.reading_saved_in < era) {
    throw InvalidArgument(std::string(kReadingChanged));
  }
  counters_.reading_saved_in = era;
}

// The pass's name settles all that the job compares, but for the model's life.
std::optional<Step> Trainer::Join(const Pass& pass, const StepOptions& options) try {
  return worker_.next(pass, options);
} catch (const InvalidArgument& error) {
  if (std::string_view(error.what()).find("fingerprint") == std::string_view::npos) throw;
  RefuseDroppedModel(options_);
}

void Trainer::Finish() {
  try {
    worker_.close(options_.timeout);
  } catch (const StepDropped&) {
    // The pass has handed that step's examples to another worker; it is counted below.
  }
  CountSettledSteps();
  if (audit_) counters_.miscounted_steps += audit_->MiscountedSteps(options_.job, options_.timeout);
}

// A rollback may undo the model itself. It is made again with its number, under which the workers
// have already opened their pass again.
void Trainer::TrainThroughRollback(Step& step) try {
  if (worker_.position().rolled_back_at != declared_after_) DeclareTables();
  KeepReading();
  TrainStep(step);
} catch (const InvalidArgument&) {
  if (worker_.position().rolled_back_at == declared_after_) throw;
  DeclareTables();  // The step is dropped, and its examples come again.
}

void Trainer::TrainStep(Step& step) {
  const std::vector<Range> items = step.items();
  if (items.empty()) {
    step.push();
    return;
  }
  LoadBatch(items);
  const Read read = ReadWeights(step);
  Prefetch(step, read);
  Push(step, ComputeUntilOutOfTime(step, {.rows = read[rows_], .tower = read[tower_]}));
}

Read Trainer::ReadWeights(Step& step) {
  const ReadOptions how{.cached = options_.reads == ReadPolicy::kCached,
                        .timeout = options_.timeout,
                        .preview = options_.preview};
  Read read = step.read({{rows_, batch_.keys()}, {tower_}}, how);
  ++counters_.reads;
  counters_.read_age += read.clock() - read.min_clock();
  return read;
}

void Trainer::LoadBatch(const std::vector<Range>& items) {
  const auto same = [](Range a, Range b) { return a.begin == b.begin && a.end == b.end; };
  if (std::ranges::equal(std::exchange(next_items_, {}), items, same))
    return std::swap(batch_, next_batch_);
  batch_.Clear();
  for (const Range& range : items) log_.Load(range, batch_);
}

// Early rows cost no loss while a preview keeps the hot ones fresh.
void Trainer::Prefetch(const Step& step, const Read& read) {
  const bool everything = options_.reads == ReadPolicy::kPrefetched;
  const bool is_free = read.previewed() && step.clock() >= kFreshClocks;
  if (!everything && (options_.reads != ReadPolicy::kAuto || !is_free)) return;
  // The step has taken no items yet, so its own come first.
  uint64_t own = batch_.size();
  next_batch_.Clear();
  for (Range range : step.upcoming(own + options_.batch)) {
    const uint64_t skipped = std::min(own, range.end - range.begin);
    own -= skipped;
    range.begin += skipped;
    if (range.begin < range.end) log_.Load(next_items_.emplace_back(range), next_batch_);
  }
  std::vector<Query> queries = {{rows_, next_batch_.keys()}};
  if (everything) queries.push_back({tower_});
  worker_.prefetch(queries);
}

size_t Trainer::ComputeUntilOutOfTime(Step& step, const ClickWeights& weights) {
  const size_t micro_batch = (options_.batch + kMicroBatches - 1) / kMicroBatches;
  if (padding_) padding_->BeginStep();
  gradient_.Reset(batch_);
  size_t done = 0;
  do {
    const size_t count = std::min(micro_batch, batch_.size() - done);
    AddGradient(batch_, done, done + count, weights, gradient_);
    done += count;
    if (padding_) {
      padding_->Finish(static_cast<double>(count) / static_cast<double>(options_.batch));
    }
  } while (done < batch_.size() && !step.out_of_time());
  return done;
}

void Trainer::Push(Step& step, size_t examples) {
  const std::vector<Range> taken = step.take(examples);
  const std::span<const uint64_t> keys = batch_.KeysOfFirst(examples);
  std::vector<Update> updates{
      {rows_, keys, std::span(gradient_.rows).first(keys.size() * kRowWidth)},
      {tower_, {}, gradient_.tower}};
  if (audit_) updates.push_back(audit_->MarkStep(taken));
  std::optional<double> loss;
  if (gradient_.weight > 0) loss = gradient_.loss / gradient_.weight;
  pending_.push_back({step.push(updates, {.examples = examples, .loss = loss}), examples});
}

void Trainer::CountSettledSteps() {
  for (; !pending_.empty(); pending_.pop_front()) {
    const Ticket::Status fate = pending_.front().ticket.state();
    if (fate == Ticket::Status::kPending) return;
    if (fate == Ticket::Status::kUnknown)
      pending_.front().ticket.wait();  // It throws, and says why.
    const bool saved = fate == Ticket::Status::kSaved;
    ++(saved ? counters_.steps : counters_.dropped_steps);
    if (saved) counters_.examples += pending_.front().examples;
    if (audit_) audit_->RecordFate(saved);
  }
}

}  // namespace paceline

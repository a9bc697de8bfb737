#include "apps/train/evaluator.h"

#include <algorithm>

#include "apps/train/click_model.h"

namespace paceline {
namespace {

constexpr uint64_t kExamplesPerRead = 100'000;

}  // namespace

Evaluator::Evaluator(const ClickLog& log, const TrainOptions& options)
    : log_(log),
      timeout_(options.timeout),
      observer_(observe(options.job)),
      rows_(options.RowTable()),
      tower_(options.TowerTable()) {
  const auto [begin, end] = log.held_out();
  log.Load({begin, std::min(end, begin + kExamplesPerRead)}, sample_);
}

void Evaluator::Score(const Batch& batch, Scorer& scorer) {
  const Table rows = observer_.table(rows_, timeout_);
  const Table tower = observer_.table(tower_, timeout_);
  const Read read = observer_.read({{rows, batch.keys()}, {tower}}, timeout_);
  ScoreBatch(batch, {.rows = read[rows], .tower = read[tower]}, scorer);
}

Scores Evaluator::ScoreSample() {
  Scorer scorer;
  Score(sample_, scorer);
  return scorer.Result();
}

Scores Evaluator::ScoreAll() {
  Scorer scorer;
  Score(sample_, scorer);
  const auto [begin, end] = log_.held_out();
  Batch batch;
  for (uint64_t first = begin + sample_.size(); first < end; first += kExamplesPerRead) {
    batch.Clear();
    log_.Load({first, std::min(end, first + kExamplesPerRead)}, batch);
    Score(batch, scorer);
  }
  return scorer.Result();
}

bool Evaluator::LacksTrainedRows(const Initializer& init) {
  Batch batch;
  log_.Load({0, std::min(log_.training_size(), kExamplesPerRead)}, batch);
  const Table rows = observer_.table(rows_, timeout_);
  const Read read = observer_.read({{rows, batch.keys()}}, timeout_);
  return !batch.keys().empty() &&
         std::ranges::equal(read[rows], initial_rows(rows.name, rows.dim, init, batch.keys()));
}

}  // namespace paceline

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
      rows_(observer_.table(options.RowTable(), timeout_)),
      tower_(observer_.table(options.TowerTable(), timeout_)) {
  const auto [begin, end] = log.held_out();
  log.Load({begin, std::min(end, begin + kExamplesPerRead)}, sample_);
}

void Evaluator::Score(const Batch& batch, Scorer& scorer) {
  const Read read = observer_.read({{rows_, batch.keys()}, {tower_}}, timeout_);
  ScoreBatch(batch, {.rows = read[rows_], .tower = read[tower_]}, scorer);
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
  const Read read = observer_.read({{rows_, batch.keys()}}, timeout_);
  return !batch.keys().empty() &&
         std::ranges::equal(read[rows_], initial_rows(rows_.name, rows_.dim, init, batch.keys()));
}

}  // namespace paceline

#pragma once

#include "apps/train/click_log.h"
#include "apps/train/scorer.h"
#include "apps/train/train_options.h"
#include "paceline/paceline.h"

namespace paceline {

// Scores a job's model on held-out examples, without holding a clock.
class Evaluator {
 public:
  Evaluator(const ClickLog& log, const TrainOptions& options);

  // The first 100,000 held-out examples, from one read: cheap enough to call during training.
  Scores ScoreSample();
  Scores ScoreAll();
  // Whether the first training examples have features, and none of those has a trained row.
  bool LacksTrainedRows(const Initializer& init);

 private:
  void Score(const Batch& batch, Scorer& scorer);

  const ClickLog& log_;
  Timeout timeout_;
  Observer observer_;
  std::string rows_;  // Names, since a rollback may have the tables made again.
  std::string tower_;
  Batch sample_;
};

}  // namespace paceline

#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>

#include "apps/train/click_log.h"
#include "apps/train/click_model.h"
#include "apps/train/model_life.h"
#include "apps/train/train_options.h"
#include "core/base/time.h"
#include "paceline/paceline.h"
#include "testing/check/step_audit.h"
#include "testing/laggards/padded_work.h"

namespace paceline {

// Sums over all workers. Steps and examples count once they are acknowledged.
struct TrainCounters {
  std::atomic<uint64_t> examples = 0;
  std::atomic<uint64_t> steps = 0;
  std::atomic<uint64_t> dropped_steps = 0;
  std::atomic<uint64_t> miscounted_steps = 0;
  std::atomic<uint64_t> reads = 0;
  std::atomic<int64_t> read_age = 0;  // Clocks from each read's minimum to its own clock.
  std::atomic<bool> stopped = false;  // By some worker's stop_job().
  // One more than the latest rollback's version, when a worker saved how the data is read.
  std::atomic<uint64_t> reading_saved_in = 0;
};

// One worker's training loop.
class Trainer {
 public:
  // Joins the job and declares the model's tables.
  Trainer(const ClickLog& log, const TrainOptions& options, uint32_t index,
          TrainCounters& counters);

  // Returns once the fleet has saved every example of every epoch, or the job is stopped.
  // Slow spells count from `start`.
  void Train(Time start);
  // Leaves the job, and then audits its steps if asked to.
  void Finish();

 private:
  struct PendingStep {
    Ticket ticket;
    uint64_t examples;
  };

  void JoinModel();
  void DeclareTables();
  Pass PassOf(uint32_t epoch) const;
  std::optional<Step> Join(const Pass& pass, const StepOptions& options);
  void KeepReading();
  void TrainThroughRollback(Step& step);
  void TrainStep(Step& step);
  Read ReadWeights(Step& step);
  void LoadBatch(const std::vector<Range>& items);
  void Prefetch(const Step& step, const Read& read);
  size_t ComputeUntilOutOfTime(Step& step, const ClickWeights& weights);
  void Push(Step& step, size_t examples);
  void CountSettledSteps();

  const ClickLog& log_;
  const TrainOptions& options_;
  uint32_t index_;
  TrainCounters& counters_;
  Worker worker_;
  Life life_ = DrawLife();
  uint64_t declared_after_ = 0;  // The latest rollback when the tables were declared.
  Table rows_;
  Table tower_;
  std::string fingerprint_;
  std::optional<StepAudit> audit_;
  std::optional<PaddedWork> padding_;
  Batch batch_;
  Batch next_batch_;
  std::vector<Range> next_items_;  // Of that batch.
  ClickGradient gradient_;
  std::deque<PendingStep> pending_;
};

}  // namespace paceline

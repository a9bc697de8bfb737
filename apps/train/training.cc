#include "apps/train/training.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "apps/train/evaluator.h"
#include "apps/train/model_life.h"
#include "apps/train/progress_bar.h"

namespace paceline {
namespace {

void AddPoint(Evaluator& evaluator, const Fleet& fleet, TrainReport& report) try {
  const double log_loss = evaluator.ScoreSample().log_loss;
  const FleetTotals after = fleet.totals();
  report.curve.push_back({after.seconds, after.examples, log_loss});
} catch (const InvalidArgument& error) {
  // A rollback may undo the model, until the workers have made it again.
  spdlog::warn("the curve lacks a point: {}", error.what());
}

}  // namespace

uint64_t DefaultBatch(uint64_t training_size, uint32_t workers) {
  constexpr uint64_t kClocks = 1024;
  return std::clamp<uint64_t>(training_size / workers / kClocks, 2, 4096);
}

TrainReport Train(const ClickLog& log, const TrainOptions& options, double curve_seconds) {
  Fleet fleet(log, options);
  Evaluator evaluator(log, options);
  ProgressBar bar;
  TrainReport report;
  const double all_examples = static_cast<double>(log.training_size()) * options.epochs;
  for (double next_point = 0; fleet.Running(); std::this_thread::sleep_for(20ms)) {
    if (curve_seconds > 0 && fleet.totals().seconds >= next_point) {
      next_point = fleet.totals().seconds + curve_seconds;
      AddPoint(evaluator, fleet, report);
    }
    const FleetTotals totals = fleet.totals();
    const auto examples = static_cast<double>(totals.examples);
    bar.Show("training", examples / all_examples,
             fmt::format("{:.0f} examples/s", examples / totals.seconds));
  }
  report.totals = fleet.totals();
  if (report.totals.stopped) {
    throw Error(
        fmt::format("a worker stopped the job after this run had trained {} examples. Run it again "
                    "to train the rest",
                    report.totals.examples));
  }
  if (report.totals.examples == 0 &&
      evaluator.LacksTrainedRows(RowTableOptions(options.learning).init)) {
    RefuseDroppedModel(options);
  }
  if (log.held_out().end > log.held_out().begin) report.held_out = evaluator.ScoreAll();
  return report;
}

}  // namespace paceline

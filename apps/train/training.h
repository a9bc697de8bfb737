#pragma once

#include <cstdint>
#include <vector>

#include "apps/train/click_log.h"
#include "apps/train/fleet.h"
#include "apps/train/scorer.h"
#include "apps/train/train_options.h"

namespace paceline {

struct CurvePoint {
  double seconds = 0;
  uint64_t examples = 0;
  double log_loss = 0;
};

struct TrainReport {
  FleetTotals totals;
  std::optional<Scores> held_out;
  std::vector<CurvePoint> curve;
};

// Gives even a short log a thousand clocks, so that a few clocks of age are a small part of it.
uint64_t DefaultBatch(uint64_t training_size, uint32_t workers);

// Trains with a progress bar. If `curve_seconds` is positive, scores the model that often too.
TrainReport Train(const ClickLog& log, const TrainOptions& options, double curve_seconds);

}  // namespace paceline

#pragma once

#include <algorithm>
#include <optional>

#include "core/protocol/ledger/weighing.h"

namespace paceline {

// The share of recent examples whose step had read all but a third of a clock of the updates
// before its round. Where a step read a tower, that is what counts.
class FreshnessGauge {
 public:
  // `ledger` has yet to apply the round.
  void OnCommit(const Ledger& ledger, const pb::Manifest& manifest) {
    constexpr double kOldestFresh = 1.0 / 3;
    constexpr double kClocksRemembered = 20;
    const double kept = 1 - 1 / (kClocksRemembered *
                                 static_cast<double>(std::max<size_t>(ledger.live().size(), 1)));
    for (const pb::Step& step : manifest.steps()) {
      if (!step.has_read_progress()) continue;
      const double read = std::max(step.read_progress(), step.tower_progress());
      const auto examples = static_cast<double>(WeightOf(step, ledger.state().shards()));
      examples_ = examples_ * kept + examples;
      fresh_ = fresh_ * kept + (ledger.state().progress() - read < kOldestFresh ? examples : 0);
    }
  }

  // None until a step that read something has committed.
  std::optional<float> share() const {
    return examples_ > 0 ? std::optional(static_cast<float>(fresh_ / examples_)) : std::nullopt;
  }

 private:
  double examples_ = 0;
  double fresh_ = 0;
};

}  // namespace paceline

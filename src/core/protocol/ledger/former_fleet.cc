#include "core/protocol/ledger/former_fleet.h"

#include <algorithm>

#include "core/protocol/ledger/fleet.h"
#include "core/protocol/ledger/weighing.h"

namespace paceline {

void MarkActiveAsBefore(pb::WorkerRecord& worker, const pb::LedgerState& state) {
  if (state.rules() < kRulesWithCappedShares || state.rules() >= kRulesWithTurns) return;
  worker.set_active_progress(state.progress());
  worker.set_active_millis(state.pins().millis());
}

void NoteStepAsBefore(pb::WorkerRecord& worker, uint64_t weight, const pb::LedgerState& state) {
  if (state.rules() >= kRulesWithTurns) return;
  MarkActiveAsBefore(worker, state);
  if (weight > 0 || state.rules() == kFirstRules) worker.set_last_examples(weight);
}

// Workers that have yet to push, or have finished already, count as the mean of the others.
double ClockExamplesAsBefore(const Ledger& ledger, const pb::Manifest& manifest) {
  const pb::LedgerState& state = ledger.state();
  const auto live = static_cast<double>(ledger.live().size());
  double total = 0;
  double absent = 0;
  for (const pb::Step& step : manifest.steps()) {
    const auto examples = static_cast<double>(WeightOf(step, state.shards()));
    total += examples;
    absent += examples * std::max(step.fleet() - live, 0.0);
  }
  if (total == 0) return 0;
  double fleet = live + absent / total;
  double weight = 0;
  double counted = 0;
  for (const Ledger::Member member : ledger.live()) {
    const pb::WorkerRecord& worker = ledger.record(member);
    if (state.rules() >= kRulesWithCappedShares &&
        HasIdledSince(worker.active_progress(), worker.active_millis(), state)) {
      --fleet;
    } else if (worker.has_pushed()) {
      weight += static_cast<double>(worker.last_examples());
      ++counted;
    }
  }
  return std::max(counted > 0 ? weight * (fleet / counted) : 0, total / state.settings().window());
}

}  // namespace paceline

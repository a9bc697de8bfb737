#include "protocol/coordinator/views.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/ledger/pass_queue.h"

namespace paceline {

void FillLedgerView(const Ledger& ledger, const pb::ClientBeat& beat, pb::LedgerView& view) {
  const pb::LedgerState& state = ledger.state();
  view.set_version(state.version());
  view.set_minimum(state.minimum());
  view.set_median(state.median());
  view.set_horizon(state.horizon());
  *view.mutable_schedule() = state.schedule();
  view.set_window(state.settings().window());
  view.set_live_workers(ledger.live().size());
  view.set_catalog_version(state.catalog_version());
  if (beat.catalog_version() < state.catalog_version()) {
    for (const pb::TableRecord& table : state.tables()) *view.add_tables() = table.spec();
  }
  const pb::WorkerRecord* worker = ledger.FindWorker(beat.worker().name());
  if (worker == nullptr) return;
  *view.mutable_worker() = *worker;
  if (const pb::PassRecord* pass =
          worker->pass().empty() ? nullptr : ledger.FindPass(worker->pass())) {
    view.set_pass_unsaved(pass->items() - pass->saved());
    view.set_pass_unclaimed(CountItems(pass->unclaimed()));
  }
}

bool ClocksConcern(const Client& client, const Ledger& ledger) {
  const pb::WorkerBeat& worker = client.beat.worker();
  if (worker.member() == 0) return false;
  const pb::LedgerState& state = ledger.state();
  const Clock upcoming = std::max(worker.wanted_clock(), state.median()) + 1;
  const bool near_gate =
      upcoming > client.viewed_horizon && state.horizon() > client.viewed_horizon;
  const bool would_skip = state.median() > std::max(worker.wanted_clock(), client.viewed_median);
  return near_gate || would_skip;
}

std::string NewsForAll(const Ledger& ledger) {
  const pb::LedgerState& state = ledger.state();
  const auto passes_done = std::ranges::count_if(
      state.passes(), [](const pb::PassRecord& pass) { return pass.saved() == pass.items(); });
  return fmt::format("{} {} {}", state.catalog_version(), passes_done, state.stops());
}

}  // namespace paceline

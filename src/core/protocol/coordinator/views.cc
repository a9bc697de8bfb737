#include "core/protocol/coordinator/views.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/ended_members.h"
#include "core/protocol/ledger/lineage.h"
#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/ledger/stops.h"

namespace paceline {

void FillLedgerView(const Ledger& ledger, const pb::ClientBeat& beat, pb::LedgerView& view) {
  const pb::LedgerState& state = ledger.state();
  view.set_version(state.version());
  *view.mutable_terms() = TermsSince(state.terms(), beat.seen_version());
  view.set_minimum(state.minimum());
  view.set_median(state.median());
  view.set_upper_median(state.upper_median());
  view.set_horizon(state.horizon());
  *view.mutable_schedule() = state.schedule();
  view.set_window(state.settings().window());
  view.set_live_workers(ledger.live().size());
  view.set_min_workers(state.settings().min_workers());
  view.set_catalog_version(state.catalog_version());
  view.set_last_member(state.last_member());
  view.set_finished_passes(state.finished_passes());
  view.set_stops(state.stops());
  view.set_finally_stopped_member(state.finally_stopped_member());
  view.set_rolled_back_at(state.rolled_back_at());
  view.set_tables_changed(state.pins().tables_changed());
  view.set_trained(ledger.trained());
  view.set_replacing(state.replacing());
  view.set_restoring(ledger.restoring());
  view.set_reshaped_at(state.reshaped_at());
  view.set_resharded_at(state.resharded_at());
  if (beat.catalog_version() < state.catalog_version()) {
    for (const uint32_t number : ledger.TablesChangedAfter(beat.catalog_version())) {
      pb::TableRecord& table = *view.add_changed_tables() = state.tables(static_cast<int>(number));
      table.set_number(number);
      table.clear_former_options();
    }
  }
  if (!beat.has_worker()) {
    if (state.has_promotion()) *view.mutable_promotion() = state.promotion();
    return;
  }
  ListStops(state, beat.worker().heard_stops(), *view.mutable_named_stops());
  if (state.has_loss_scale()) *view.mutable_loss_scale() = state.loss_scale();
  const pb::WorkerRecord* worker = ledger.FindWorker(beat.worker().name());
  if (worker == nullptr || worker->member() != beat.worker().member()) {
    const pb::EndedMember* ended = FindEnded(state, beat.worker().member());
    if (ended != nullptr) *view.mutable_ended() = *ended;
  }
  if (worker == nullptr)
    return view.set_forgotten_since(ledger.ForgottenSince(beat.worker().name()));
  *view.mutable_worker() = *worker;
  view.mutable_worker()->clear_part();
  // A parked worker is in no pass, but waits for the end of one, or for items that come back to it.
  const std::string& name = worker->pass().empty() ? beat.worker().pass() : worker->pass();
  if (name.empty()) return;
  // If the pass has been forgotten, only joining it again can tell.
  const pb::PassRecord* pass = ledger.FindPass(name);
  view.set_pass_unsaved(pass == nullptr ? 1 : pass->items() - pass->saved());
  view.set_pass_unclaimed(pass == nullptr ? 1 : CountItems(pass->unclaimed()));
  if (pass == nullptr) return;
  view.set_pass_saved(pass->saved());
  view.set_pass_steps(pass->steps());
  view.set_pass_permits(pass->permits());
  if (pass->has_examples()) view.set_pass_examples(pass->examples());
  *view.mutable_parts() = PartsOf(*pass, worker->share());
}

bool ClocksConcern(const Client& client, const Ledger& ledger) {
  const pb::WorkerBeat& worker = client.beat.worker();
  if (worker.member() == 0) return false;
  if (worker.activity() == pb::WorkerBeat::OUT_OF_ITEMS) {
    const pb::PassRecord* pass = ledger.FindPass(worker.pass());
    return pass == nullptr || !pass->unclaimed().empty();
  }
  const pb::LedgerState& state = ledger.state();
  const Clock upcoming = std::max(worker.wanted_clock(), state.median()) + 1;
  const bool near_gate =
      upcoming > client.viewed_horizon && state.horizon() > client.viewed_horizon;
  const bool would_skip =
      state.median() > std::max(worker.wanted_clock(), client.viewed_median) ||
      state.upper_median() > std::max(worker.wanted_clock() + 1, client.viewed_upper_median);
  return near_gate || would_skip;
}

bool SeatsConcern(const Client& client, const Ledger& ledger) {
  const pb::WorkerBeat& worker = client.beat.worker();
  return std::ranges::any_of(worker.attendance().seats(), [&](const pb::Seat& known) {
    if (!known.waits() || known.stage() == pb::Seat::OPEN) return false;
    const pb::WorkerRecord* record = ledger.FindWorker(worker.name());
    const pb::Seat* seat = record ? FindSeat(record->attendance(), known.barrier()) : nullptr;
    return seat != nullptr && seat->turn() == known.turn() && seat->stage() != known.stage();
  });
}

std::string NewsForAll(const Ledger& ledger) {
  const pb::LedgerState& state = ledger.state();
  return fmt::format("{} {} {} {} {}", state.catalog_version(), ledger.pass_finished_at(),
                     state.stops(), state.stopped_member(), state.reshaped_at());
}

}  // namespace paceline

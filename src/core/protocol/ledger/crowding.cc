// The ledger's part that makes room in a full shard, which refuses the very steps that would age
// its rows.
//
// Each step of the fleet that is refused for want of room in a table takes one more clock's rows
// from that table, the oldest first. A run of refusals takes only rows from before the clock at
// which it began. So a row goes only once the clocks and the refused steps since its last push are
// more than `expire_after`, and those of the latest clock never do. Rows that stay are no older for
// it.
#include <algorithm>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/pins.h"

namespace paceline {
namespace {

// A refused worker leaves and joins again, perhaps under another name. So the fleet has lost a
// step, whatever its size, when one is refused that joined after another was at this clock.
bool LosesAnotherStep(pb::Crowding& crowding, MemberId refused, MemberId last_member, Clock now) {
  const bool again = crowding.last_member() != 0 && crowding.clock() == now;
  if (again && refused <= crowding.last_member()) return false;
  crowding.set_clock(now);
  crowding.set_last_member(last_member);
  return again;
}

// False if no row may go.
bool EvictOneClock(pb::Crowding& crowding, int64_t expire_after, Clock now) {
  Clock below = std::max(crowding.evicted_below(), now - expire_after);
  if (below >= crowding.began_at()) {
    if (crowding.began_at() == now) return false;
    crowding.set_began_at(now);
    below = now - expire_after;
  }
  crowding.set_evicted_below(below + 1);
  return true;
}

}  // namespace

void Ledger::EvictWhileFull(const pb::Manifest& manifest, RoundEffect& effect) {
  if (state_.rules() < kRulesWithEviction) return AgeAllRowsAsBefore(manifest, effect);
  for (const pb::Departure& departure : manifest.departures()) {
    const std::optional<uint32_t> number = TableNumber(departure.crowded_table());
    if (!number || FindLive(departure.member()) == nullptr) continue;
    pb::TableRecord& table = *state_.mutable_tables(static_cast<int>(*number));
    const int64_t expire_after = table.spec().expire_after();
    if (expire_after == 0) continue;
    const Clock now = std::max<Clock>(TrainingClock(), 0) + table.extra_clocks();
    if (!table.has_crowding()) {
      table.mutable_crowding()->set_began_at(now);
      table.mutable_crowding()->set_evicted_below(now - expire_after);
    }
    pb::Crowding& crowding = *table.mutable_crowding();
    if (LosesAnotherStep(crowding, departure.member(), state_.last_member(), now) &&
        EvictOneClock(crowding, expire_after, now)) {
      effect.evicted[departure.crowded_table()] = crowding.evicted_below();
      NoteTablesChanged(*state_.mutable_pins(), version());
    }
  }
}

// Up to release 0.4.0 such a step moved the clock by which all tables age.
void Ledger::AgeAllRowsAsBefore(const pb::Manifest& manifest, RoundEffect& effect) {
  const Clock before = TrainingClock();
  for (const pb::Departure& departure : manifest.departures()) {
    if (!departure.crowded_out() || FindLive(departure.member()) == nullptr) continue;
    if (state_.rules() >= kRulesWithExactAges) {
      if (state_.has_crowding() && state_.crowding().clock() == TrainingClock()) {
        if (departure.member() <= state_.crowding().last_member()) continue;
        state_.set_idle_clocks(state_.idle_clocks() - 1);
      }
      state_.mutable_crowding()->set_clock(TrainingClock());
      state_.mutable_crowding()->set_last_member(state_.last_member());
      continue;
    }
    pb::WorkerRecord& worker = Live(departure.member());
    if (worker.has_crowded_out_at() && worker.crowded_out_at() == TrainingClock()) {
      state_.set_idle_clocks(state_.idle_clocks() - 1);
    }
    worker.set_crowded_out_at(TrainingClock());
  }
  if (TrainingClock() == before) return;
  if (!effect.scale) effect.scale.emplace();
  effect.scale->clock = TrainingClock();
  NoteTablesChanged(*state_.mutable_pins(), version());
}

}  // namespace paceline

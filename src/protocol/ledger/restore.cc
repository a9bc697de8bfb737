// The ledger's part that takes over from a checkpoint. A restore spans many rounds: the first
// brings the saved ledger, each may bring rows, and until the last the job is closed to everyone
// else.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "paceline/errors.h"
#include "protocol/ledger/ledger.h"
#include "protocol/ledger/pass_queue.h"
#include "protocol/ledger/rules.h"

namespace paceline {
namespace {

void CheckSaved(const pb::LedgerState& saved) {
  constexpr Clock kHighestClock = std::numeric_limits<Clock>::max() / 2;
  const auto is_bound = [](const pb::ModeChange& change) {
    return change.bound() >= kAsync && change.bound() <= kMaxBound;
  };
  bool sound = saved.minimum() <= kHighestClock && saved.highest_clock() <= kHighestClock &&
               saved.progress() >= 0 && std::isfinite(saved.progress()) &&
               std::ranges::all_of(saved.schedule(), is_bound) &&
               std::ranges::is_sorted(saved.schedule(), {}, &pb::ModeChange::from_clock) &&
               BoundAt(saved.schedule(), saved.minimum()).has_value();
  std::set<TableId> tables;
  for (const pb::TableRecord& table : saved.tables()) {
    CheckSpec(table.spec());
    sound = sound && !table.rates().empty() && tables.insert(TableIdOf(table.spec().name())).second;
  }
  if (!sound) throw InvalidArgument("the checkpoint's ledger is malformed");
}

}  // namespace

void Ledger::Restore(const pb::Command::Restore& restore, RoundEffect& effect) {
  if (restore.checkpoint() == 0) throw InvalidArgument("a restore names no checkpoint");
  if (restore.checkpoint() != state_.restoring()) {
    if (restoring()) {
      throw InvalidArgument(
          "the job is half restored from another checkpoint. Restore that one again, or start a "
          "new job");
    }
    if (!restore.has_begin()) throw InvalidArgument("no restore is under way");
    BeginRestore(restore.begin(), effect);
    state_.set_restoring(restore.checkpoint());
  }
  if (restore.finish()) state_.clear_restoring();
}

void Ledger::BeginRestore(const pb::LedgerState& saved, RoundEffect& effect) {
  const char* obstacle = !catalog_.empty()                    ? "tables"
                         : !live_.empty() || !parked_.empty() ? "workers"
                         : state_.highest_clock() >= 0        ? "saved steps"
                                                              : nullptr;
  if (obstacle != nullptr) {
    throw InvalidArgument(fmt::format("the job already has {}. Restore into a new job", obstacle));
  }
  CheckSaved(saved);

  *state_.mutable_tables() = saved.tables();
  for (int number = 0; number < saved.tables_size(); ++number) {
    IndexTable(number);
    effect.declared.push_back(saved.tables(number).spec());
  }
  state_.set_catalog_version(version());
  state_.set_highest_trained_clock(saved.rules() == kFirstRules ? saved.highest_clock()
                                                                : saved.highest_trained_clock());
  state_.set_idle_clocks(saved.idle_clocks());
  effect.scale = RoundScale{.clock = TrainingClock()};  // Rows expire by the saved clock.

  *state_.mutable_schedule() = saved.schedule();
  state_.set_minimum(std::max({Boundary(), saved.minimum(), saved.highest_clock() + 1}));
  state_.set_highest_clock(saved.highest_clock());
  state_.set_progress(saved.progress());
  state_.set_examples(saved.examples());
  state_.set_enough_workers(false);
  state_.set_started(false);

  *state_.mutable_passes() = saved.passes();
  for (const pb::WorkerRecord& worker : saved.workers()) RestoreWorker(worker);
}

// Only its cursor goes on. It joins afresh, at the same clock as everyone else.
void Ledger::RestoreWorker(pb::WorkerRecord saved) {
  if (pb::PassRecord* pass = MutablePass(saved.pass())) ReturnShare(*pass, *saved.mutable_share());
  if (!saved.has_cursor()) return;
  const auto [entry, is_new] = workers_by_name_.try_emplace(saved.name(), state_.workers_size());
  if (is_new) {
    state_.set_last_member(state_.last_member() + 1);
    pb::WorkerRecord& worker = *state_.add_workers();
    worker.set_name(saved.name());
    worker.set_member(state_.last_member());
    worker.set_state(pb::WorkerRecord::LEFT);
    worker.set_next_clock(state_.minimum());
  }
  state_.mutable_workers(entry->second)->set_cursor(saved.cursor());
}

}  // namespace paceline

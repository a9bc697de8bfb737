// The ledger's part that takes over from a checkpoint. A restore spans many rounds: the first
// brings the saved ledger, each may bring rows, and until the last the job is closed to everyone
// else. A rollback is a restore into a job that is in use.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/exclusions.h"
#include "core/protocol/ledger/fleet.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_queue.h"
#include "core/protocol/ledger/restored_versions.h"
#include "core/protocol/ledger/tables.h"
#include "core/protocol/wire/capacity.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

void CheckSaved(const pb::LedgerState& saved) {
  constexpr Clock kHighestClock = std::numeric_limits<Clock>::max() / 2;
  const auto is_bound = [](const pb::ModeChange& change) {
    return RangeError(RangeOf(change)).empty() && RangeOf(change).Holds(change.bound());
  };
  bool sound = saved.minimum() <= kHighestClock && saved.highest_clock() <= kHighestClock &&
               saved.last_member() <= kHighestClock && saved.progress() >= 0 &&
               std::isfinite(saved.progress()) && std::ranges::all_of(saved.schedule(), is_bound) &&
               std::ranges::is_sorted(saved.schedule(), {}, &pb::ModeChange::from_clock) &&
               BoundAt(saved.schedule(), saved.minimum()).has_value() && IsSound(saved.clipping());
  std::set<TableId> tables;
  for (const pb::TableRecord& table : saved.tables()) {
    if (IsDropped(table)) continue;
    CheckSpec(table.spec());
    sound = sound && !table.rates().empty() && tables.insert(TableIdOf(table.spec().name())).second;
  }
  if (!sound) throw InvalidArgument("the checkpoint's ledger is malformed");
}

// As much as a shard's rows may pass its limit, so that a full job's checkpoint fits a job like it.
uint64_t LessSlack(uint64_t bytes) { return bytes - bytes / 9; }

uint64_t DenseBytesOf(const pb::LedgerState& saved, uint32_t shards) {
  uint64_t bytes = 0;
  for (const pb::TableRecord& table : saved.tables()) {
    bytes += DenseBytesPerShard(table.spec(), shards);
  }
  return bytes;
}

Clock HighestTrainedClock(const pb::LedgerState& saved) {
  return saved.rules() == kFirstRules ? saved.highest_clock() : saved.highest_trained_clock();
}

// A checkpoint may be of a history that has parted from the job's, as that of a copy's original.
Version KeptThrough(const pb::LedgerState& state, const pb::Command::Restore& restore) {
  const pb::LedgerState& saved = restore.begin();
  const Version shared = std::min(restore.keeps_through(), state.version());
  if (!DifferAt(shared, state.terms(), saved.terms())) return shared;
  return std::min(shared, PartingOf(TipOf(state), TipOf(saved)).value_or(1) - 1);
}

// A pass takes undone items back, but a worker's own batches have gone with it. One that ends in
// an outage cannot say so, and then looks like one that was killed or cut off.
std::vector<std::string> EndedWorkers(const pb::LedgerState& state,
                                      const pb::Command::Restore& restore) {
  const Version keeps_through =
      std::max(KeptThrough(state, restore), RestoredBatchesKeptBy(restore.begin(), state));
  std::vector<std::string> names;
  for (const pb::WorkerRecord& worker : state.workers()) {
    const bool is_unheard = std::ranges::count(restore.unheard(), worker.member()) > 0;
    if ((MayHaveEnded(state, worker) || is_unheard) && worker.own_batch_version() > keeps_through) {
      names.push_back(worker.name());
    }
  }
  if (state.archived_own_batch_version() > keeps_through)
    names.emplace_back("earlier ones whose names the job has not kept");
  return names;
}

// Own batches that a checkpoint brings back count as trained now, so that any rollback past them
// knows. Its versions may be another job's.
Version WithBatchesBack(Version kept, Version saved, const pb::LedgerState& state) {
  return saved > kept && state.rules() >= kRulesWithKeptEnds ? state.version() : kept;
}

void TakeBatches(const pb::Command::Restore& restore, pb::LedgerState& state) {
  if (!restore.has_batches()) return;
  state.set_archived_own_batch_version(WithBatchesBack(
      state.archived_own_batch_version(), restore.batches().nameless_through(), state));
  NoteRestore(restore.batches(), state);
}

// Those that the last rollback dismissed rejoin only at their next call.
bool MayStillRun(const pb::LedgerState& state, const pb::WorkerRecord& worker) {
  const bool is_dismissed =
      worker.rolled_back() && worker.gone_version() >= state.restore_began_at();
  return !HasGone(worker) || worker.awaited() || (is_dismissed && worker.own_batch_version() > 0);
}

std::string ObjectionToUndoing(std::span<const std::string> ended) {
  constexpr size_t kMostNamed = 8;
  const auto named = ended.first(std::min(ended.size(), kMostNamed));
  return fmt::format(
      "the rollback would undo batches of workers that may have ended ({}{}), and those that still "
      "run would go on without them. Stop all workers first. Or give --undo-ended, which is "
      "undo_ended=True in Python, and start those again that have ended",
      fmt::join(named, ", "), named.size() < ended.size() ? " and others" : "");
}

// A lone worker that may have ended is not also one that runs.
bool RunsBeside(const std::vector<std::string>& ended, const pb::LedgerState& state) {
  return std::ranges::any_of(state.workers(), [&](const pb::WorkerRecord& worker) {
    const bool only_it_may_have_ended = ended.size() == 1 && ended.front() == worker.name();
    return MayStillRun(state, worker) && !only_it_may_have_ended;
  });
}

void NoteEndedWorkers(const std::vector<std::string>& ended, pb::LedgerState& state) {
  for (const std::string& name : ended) {
    if (std::ranges::count(state.ended_workers(), name) == 0) state.add_ended_workers(name);
  }
}

// The job may go on at a higher clock than this.
Clock NextClockOf(const pb::LedgerState& saved) {
  return std::max(saved.minimum(), saved.highest_clock() + 1);
}

// Each entry replaces those from its clock on, so of the past ones only the last stays.
void PostponePendingModes(const pb::LedgerState& saved, pb::LedgerState& state) {
  if (state.rules() < kRulesWithPendingModes) return;
  for (const pb::ModeChange& change : saved.schedule()) {
    const Clock ahead = std::max<Clock>(change.from_clock() - NextClockOf(saved), 0);
    ScheduleBound(*state.mutable_schedule(), state.minimum() + ahead, change.bound(),
                  RangeOf(change), state.minimum());
  }
}

void PostponePendingRates(const pb::LedgerState& saved, pb::LedgerState& state) {
  if (state.rules() < kRulesWithPendingRates) return;
  const Clock next = NextClockOf(saved);
  for (pb::TableRecord& table : *state.mutable_tables()) {
    for (pb::TableRecord::Rate& rate : *table.mutable_rates()) {
      if (rate.from_clock() <= next) continue;
      rate.set_from_clock(rate.from_clock() + state.minimum() - next);
      rate.set_postponed_by(rate.postponed_by() + state.minimum() - next);
    }
  }
}

}  // namespace

void Ledger::Restore(const pb::Command::Restore& restore, pb::Outcome& outcome,
                     RoundEffect& effect) {
  if (restore.checkpoint() == 0) Refuse("a restore names no checkpoint");
  if (restore.began_at() != 0 && restore.began_at() != state_.restore_began_at()) {
    Refuse("another restore has begun since this one");
  }
  if (replacing() && restore.has_begin() && !restore.replace()) {
    Refuse("the job is half rolled back. Run the restore again with --replace");
  }
  if (restore.shard_bytes() > WithHeadroom(capacity_bytes_)) {
    Refuse(fmt::format("the checkpoint needs {} MB on a shard, but one has room for only {} MB",
                       restore.shard_bytes() >> 20, capacity_bytes_ >> 20));
  }
  if (restore.checkpoint() != state_.restoring()) {
    if (restoring() && !restore.replace()) {
      Refuse(
          "the job is half restored from another checkpoint. Restore that one again, or this one "
          "with --replace");
    }
    if (!restore.has_begin()) Refuse("no restore is under way");
    const std::vector<std::string> ended = EndedWorkers(state_, restore);
    if (restore.replace() && RunsBeside(ended, state_) && !ended.empty() && !restore.undo_ended()) {
      Refuse(ObjectionToUndoing(ended));
    }
    RequireNothingExcluded(restore, state_);
    NoteEndedWorkers(ended, state_);
    restore.replace() ? BeginRollback(restore, effect) : BeginRestore(restore.begin(), effect);
    state_.set_restoring(restore.checkpoint());
    if (!UnderFirstRules()) state_.set_restore_began_at(version());
  }
  if (restore.has_begin()) {
    outcome.set_restore_began_at(state_.restore_began_at());
    *outcome.mutable_ended_workers() = state_.ended_workers();
    *outcome.mutable_undone_files() = state_.undone_files();
    *outcome.mutable_excluded_files() = TrainedExclusions(state_);
    for (const pb::WorkerRecord& worker : state_.workers()) {
      if (replacing()) outcome.add_names(worker.name());
    }
  }
  if (restore.archive()) VoidLookups(effect);
  for (const pb::WorkerRecord& position : restore.positions()) RestorePosition(position);
  if (!restore.finish()) return;
  TakeBatches(restore, state_);
  if (replacing()) NoteRollback();
  state_.clear_restoring();
  state_.clear_replacing();
  state_.clear_ended_workers();
}

void Ledger::BeginRestore(const pb::LedgerState& saved, RoundEffect& effect) {
  const char* obstacle = !catalog_.empty()                    ? "tables"
                         : !live_.empty() || !parked_.empty() ? "workers"
                         : state_.highest_clock() >= 0        ? "saved steps"
                                                              : nullptr;
  if (obstacle != nullptr) {
    Refuse(fmt::format(
        "the job already has {}. Restore into a new job, or roll this one back with --replace",
        obstacle));
  }
  CheckSaved(saved);
  const uint64_t dense = DenseBytesOf(saved, state_.shards());
  Reserve(LessSlack(dense), "the checkpoint");
  uint64_t in_training = dense;
  for (const pb::TableRecord& table : saved.tables()) {
    in_training += DenseRoundBytes(table.spec(), state_.shards());
  }
  // Laxer than a declaration, so that a job of 0.3.0 fits where it could be trained.
  if (reserves_rounds_ && in_training / 2 > capacity_bytes_) {
    Refuse(fmt::format(
        "the checkpoint's dense tables need {} MB on each shard with their pushes, but one has "
        "only {} MB in all: use more shards, or give the servers more memory or disk",
        in_training >> 20, capacity_bytes_ >> 19));
  }

  AddExclusionsOf(saved, state_);
  TakeOver(saved, effect);
  PostponePendingRates(saved, state_);
  // Rows expire by the saved clocks.
  effect.scale = RoundScale{.clock = TrainingClock(), .extra_clocks = ExtraClocksOf(state_)};
  *state_.mutable_schedule() = saved.schedule();
  PostponePendingModes(saved, state_);
  state_.set_enough_workers(false);
  state_.set_started(false);
  if (!UnderFirstRules()) {
    // This job's earlier visitors must not hide the checkpoint's archive.
    std::vector<int> visitors(state_.workers_size());
    std::iota(visitors.begin(), visitors.end(), 0);
    ArchiveWorkers(visitors, effect);
    state_.set_archived_workers(saved.archived_workers());
  }
  for (const pb::WorkerRecord& worker : saved.workers()) RestoreWorker(worker);
}

// Every member dies. Staged slices, sums and caches all belong to a member, so none outlives this.
void Ledger::BeginRollback(const pb::Command::Restore& restore, RoundEffect& effect) {
  const pb::LedgerState& saved = restore.begin();
  CheckSaved(saved);
  free_bytes_ = capacity_bytes_;
  Reserve(
      LessSlack(std::max(DenseBytesOf(saved, state_.shards()), restore.bytes() / state_.shards())),
      "the checkpoint");

  if (state_.rules() >= kRulesWithFileHistory) UndoTrainingSince(saved, state_);
  const Version kept = KeptThrough(state_, restore);
  state_.set_archived_own_batch_version(
      WithBatchesBack(std::min(state_.archived_own_batch_version(), kept),
                      saved.archived_own_batch_version(), state_));
  for (pb::WorkerRecord& worker : *state_.mutable_workers()) {
    if (!HasGone(worker)) Dismiss(worker);
    worker.clear_pass();
    worker.clear_share();
    worker.clear_permits();
    worker.clear_cursor();
    worker.clear_trained_below();
    worker.clear_trained_by();
    worker.clear_scales_loss();
    worker.set_own_batch_version(std::min(worker.own_batch_version(), kept));
  }
  state_.clear_loss_scale();
  IndexWorkers();
  for (int number = 0; number < state_.tables_size(); ++number) {
    if (!IsDropped(state_.tables(number))) Drop(number);
  }
  SetMode(RangeOf(*saved.schedule().rbegin()));

  // Of a checkpoint from the job's own past, it lacks only those that were undone since.
  if (kept < saved.version() || state_.rules() < kRulesWithExcludedBytes)
    AddExclusionsOf(saved, state_);
  TakeOver(saved, effect);
  // A worker that has skipped past the horizon cannot rejoin lower, so all others come up to it.
  for (const pb::WorkerRecord& worker : state_.workers()) {
    if (state_.rules() >= kRulesWithEvenRejoins)
      state_.set_minimum(std::max(state_.minimum(), worker.next_clock()));
  }
  PostponePendingRates(saved, state_);
  PostponePendingModes(saved, state_);
  effect.cleared = TrainingClock();
  effect.restored_extra_clocks = ExtraClocksOf(state_);
  state_.set_archived_workers(saved.archived_workers());
  if (!state_.marks().empty()) VoidLookups(effect);
  state_.set_replacing(true);
  NoteRollback();
}

void Ledger::TakeOver(const pb::LedgerState& saved, RoundEffect& effect) {
  for (pb::TableRecord table : saved.tables()) {
    if (IsDropped(table)) continue;
    if (table.loader() != 0) table.set_loader(kLostLoader);
    effect.declared.push_back(table.spec());
    if (state_.rules() >= kRulesWithAuthors) NoteRestore(saved, table);
    AddTable(std::move(table));
  }
  state_.set_catalog_version(version());

  // The job's clocks never fall. The one that ages rows does, since the rows are the saved ones.
  const Clock trained = std::max(state_.highest_trained_clock(), HighestTrainedClock(saved));
  state_.set_highest_trained_clock(trained);
  state_.set_idle_clocks(saved.idle_clocks() + (trained - HighestTrainedClock(saved)));
  state_.set_minimum(
      std::max({state_.minimum(), Boundary(), saved.minimum(), saved.highest_clock() + 1}));
  state_.set_highest_clock(std::max(state_.highest_clock(), saved.highest_clock()));
  RestoreFleet(state_, saved);
  state_.set_progress(saved.progress());
  if (state_.rules() >= kRulesWithAllWrites)
    state_.set_stepped_at(HoldsAnyStep(saved) ? version() : 0);
  state_.set_examples(saved.examples());
  *state_.mutable_forebears() = saved.forebears();
  state_.clear_crowding();
  state_.clear_clipping();
  if (saved.has_clipping()) *state_.mutable_clipping() = saved.clipping();
  if (state_.rules() >= kRulesWithKeptScales && saved.has_loss_scale()) {
    *state_.mutable_loss_scale() = saved.loss_scale();
    state_.mutable_loss_scale()->set_clock(-1);  // No ticket's.
  }

  *state_.mutable_passes() = saved.passes();
  state_.set_finished_passes(std::max(state_.finished_passes(), saved.finished_passes()));
  IndexPasses();
  UndoFilesSince(saved, state_);
  if (UnderFirstRules()) return;
  state_.set_archived_passes(saved.archived_passes());
  // The checkpoint's archive names members of its own.
  state_.set_last_member(std::max(state_.last_member(), saved.last_member()));
  for (pb::PassRecord& pass : *state_.mutable_passes()) {
    pass.set_since_version(version());
    pass.clear_permits();
    KeepExclusions(pass);
    if (pass.last_member() != 0) pass.set_last_member(state_.last_member());
  }
}

void Ledger::VoidLookups(RoundEffect& effect) {
  OpenArchive(effect);
  std::ranges::fill(*state_.mutable_marks(), version());
}

void Ledger::NoteRollback() {
  state_.set_rolled_back_at(version());
  state_.set_reshaped_at(version());
}

void Ledger::RestorePosition(const pb::WorkerRecord& saved) {
  const auto place = workers_by_name_.find(saved.name());
  if (place == workers_by_name_.end()) return;
  pb::WorkerRecord& worker = *state_.mutable_workers(place->second);
  if (saved.has_cursor()) worker.set_cursor(saved.cursor());
  worker.set_trained_below(saved.trained_below());
  worker.set_trained_by(saved.trained_by());
  RestoreTurn(state_, worker, saved);
  const Version known = std::max(worker.own_batch_version(), state_.archived_own_batch_version());
  if (WithBatchesBack(known, saved.own_batch_version(), state_) == known) return;
  // The name's present process can go back only to its own batches, or to a cursor.
  if (saved.trained_by() == worker.session() || saved.has_cursor()) {
    worker.set_own_batch_version(version());
  } else {
    state_.set_archived_own_batch_version(version());
  }
}

// Only its cursor goes on. It joins afresh, at the same clock as everyone else.
void Ledger::RestoreWorker(pb::WorkerRecord saved) {
  if (pb::PassRecord* pass = MutablePass(saved.pass())) ReturnShare(*pass, *saved.mutable_share());
  if (!saved.has_cursor()) return;
  if (FindWorker(saved.name()) == nullptr) {
    state_.set_last_member(state_.last_member() + 1);
    pb::WorkerRecord worker;
    worker.set_name(saved.name());
    worker.set_member(state_.last_member());
    worker.set_state(pb::WorkerRecord::LEFT);
    worker.set_next_clock(state_.minimum());
    AddWorker(std::move(worker));
  }
  RestorePosition(saved);
}

}  // namespace paceline

// The ledger's part that takes over from a checkpoint. A restore spans many rounds: the first
// brings the saved ledger, each may bring rows, and until the last the job is closed to everyone
// else.
#include "protocol/ledger/restore.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>

#include "paceline/errors.h"
#include "protocol/ledger/ledger.h"
#include "protocol/ledger/pass_queue.h"
#include "protocol/ledger/tables.h"

namespace paceline {
namespace {

void CheckSaved(const pb::LedgerState& saved) {
  constexpr Clock kHighestClock = std::numeric_limits<Clock>::max() / 2;
  const auto is_bound = [](const pb::ModeChange& change) {
    return change.bound() >= kAsync && change.bound() <= kMaxBound;
  };
  bool sound = saved.minimum() <= kHighestClock && saved.highest_clock() <= kHighestClock &&
               saved.last_member() <= kHighestClock && saved.progress() >= 0 &&
               std::isfinite(saved.progress()) && std::ranges::all_of(saved.schedule(), is_bound) &&
               std::ranges::is_sorted(saved.schedule(), {}, &pb::ModeChange::from_clock) &&
               BoundAt(saved.schedule(), saved.minimum()).has_value();
  std::set<TableId> tables;
  for (const pb::TableRecord& table : saved.tables()) {
    CheckSpec(table.spec());
    sound = sound && !table.rates().empty() && tables.insert(TableIdOf(table.spec().name())).second;
  }
  if (!sound) throw InvalidArgument("the checkpoint's ledger is malformed");
}

// Makes room by taking the oldest from the front.
template <typename Record, typename Archive>
uint64_t MoveOldest(google::protobuf::RepeatedPtrField<Record>& records, Archive archive) {
  constexpr int kKept = 256;
  const int moved = std::max(records.size() - kKept, 0);
  std::for_each_n(records.begin(), moved, archive);
  records.DeleteSubrange(0, moved);
  return moved;
}

}  // namespace

std::vector<ArchiveEntry> SlimForRestore(pb::LedgerState& saved) {
  saved.clear_events();
  saved.clear_outcomes();
  std::map<std::string_view, pb::PassRecord*> passes;
  for (pb::PassRecord& pass : *saved.mutable_passes()) passes[pass.name()] = &pass;
  google::protobuf::RepeatedPtrField<pb::WorkerRecord> resumable;
  for (pb::WorkerRecord& worker : *saved.mutable_workers()) {
    if (const auto pass = passes.find(worker.pass()); pass != passes.end()) {
      ReturnShare(*pass->second, *worker.mutable_share());
    }
    if (!worker.has_cursor() || worker.default_name()) continue;
    pb::WorkerRecord& kept = *resumable.Add();
    kept.set_name(worker.name());
    kept.set_member(worker.member());
    kept.set_state(pb::WorkerRecord::LEFT);
    kept.set_cursor(worker.cursor());
  }
  *saved.mutable_workers() = std::move(resumable);

  std::vector<ArchiveEntry> entries;
  const auto archive = [&](const auto& record) {
    if (std::optional<ArchiveEntry> entry = EntryOf(record)) entries.push_back(*std::move(entry));
  };
  saved.set_archived_workers(saved.archived_workers() +
                             MoveOldest(*saved.mutable_workers(), archive));
  saved.set_archived_passes(saved.archived_passes() + MoveOldest(*saved.mutable_passes(), archive));
  return entries;
}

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
  if (restore.archive()) {
    OpenArchive(effect);
    std::ranges::fill(*state_.mutable_marks(), version());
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

  uint64_t dense_bytes = 0;
  for (const pb::TableRecord& table : saved.tables()) {
    dense_bytes += DenseBytesPerShard(table.spec(), state_.shards());
  }
  // With the slack that its rows get, so that a full job's checkpoint fits a job like it.
  Reserve(dense_bytes - dense_bytes / 9, "the checkpoint");

  for (const pb::TableRecord& table : saved.tables()) {
    AddTable(table);
    effect.declared.push_back(table.spec());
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
  IndexPasses();
  if (!UnderFirstRules()) {
    for (pb::PassRecord& pass : *state_.mutable_passes()) pass.set_since_version(version());
    // This job's earlier visitors must not hide the checkpoint's archive, nor share its members.
    std::vector<int> visitors(state_.workers_size());
    std::iota(visitors.begin(), visitors.end(), 0);
    ArchiveWorkers(visitors, effect);
    state_.set_last_member(std::max(state_.last_member(), saved.last_member()));
    state_.set_archived_workers(saved.archived_workers());
    state_.set_archived_passes(saved.archived_passes());
  }
  for (const pb::WorkerRecord& worker : saved.workers()) RestoreWorker(worker);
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
  state_.mutable_workers(workers_by_name_.at(saved.name()))->set_cursor(saved.cursor());
}

}  // namespace paceline

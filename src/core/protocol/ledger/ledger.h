#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/model/round_scale.h"
#include "core/model/table_spec.h"
#include "core/protocol/ledger/archive_rows.h"
#include "core/protocol/ledger/rules.h"
#include "core/protocol/ledger/schedule.h"
#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

constexpr const char* kHalfRestored =
    "the job is half restored. If `paceline restore` has stopped, run it again";

inline bool HasGone(const pb::WorkerRecord& worker) {
  return worker.state() == pb::WorkerRecord::LEFT || worker.state() == pb::WorkerRecord::DEAD;
}

// As a rollback sees it. A worker that is declared dead tells nobody of its end.
inline bool MayHaveEnded(const pb::LedgerState& state, const pb::WorkerRecord& worker) {
  return state.rules() >= kRulesWithUnheardWorkers ? HasGone(worker)
                                                   : worker.state() == pb::WorkerRecord::LEFT;
}

// Whether the job keeps a place for it: it is live, parked or awaited.
inline bool HasPlace(const pb::WorkerRecord& worker) {
  return !HasGone(worker) || worker.awaited();
}

// Whether it does no harm to run the command again, while its client still waits for an outcome.
inline bool IsRepeatable(const pb::Command& command) {
  return command.has_declare() || command.has_join_pass() || command.has_stop() ||
         command.has_load() || command.has_pin();
}

// Whether its sender must learn its outcome, since a second one could undo what others have done.
inline bool Overwrites(const pb::Command& command) {
  return !IsRepeatable(command) && !command.has_restore() && !command.has_checkpoint();
}

// Whether the command may void what is staged for the present tables. It gets a round to itself.
inline bool Reshapes(const pb::Command& command) {
  return command.has_drop() || command.has_alter() || command.restore().replace();
}

inline bool RunsDuringRestore(const pb::Command& command) {
  return command.has_restore() || command.has_configure() || command.pin().hold() != 0 ||
         command.has_abandon_reshard();
}

// What a committed round asks of a shard's tables, in this order.
struct RoundEffect {
  std::optional<RoundScale> scale;    // Set if the round holds steps, or moves the clock.
  std::map<TableId, Clock> evicted;   // Rows go that were last pushed to before this clock.
  std::optional<Clock> cleared;       // Every table goes, and rows age from this clock on.
  ExtraClocks restored_extra_clocks;  // Of the tables that then come.
  std::optional<TableId> dropped;
  std::optional<pb::TableSpec> altered;
  bool resets_state = false;   // Of that table's optimizer.
  bool restarts_ages = false;  // Of its rows, at a new expiry, as up to release 0.10.0.
  std::vector<pb::TableSpec> declared;
  std::vector<pb::TableSpec> emptied;
  std::optional<std::vector<ArchiveEntry>> archived;  // For WriteArchive.
  std::vector<size_t> held;                           // The commands whose uploads are put by.
  std::optional<size_t> last_piece;           // What is held counts as part of this one's upload.
  std::vector<size_t> uploads;                // The commands whose uploads count.
  std::map<size_t, std::set<TableId>> added;  // By command: tables that it adds to.
  bool forgets_counts = false;                // Of the keys that get rows from those uploads.
  bool adopts = false;                        // Their weights. See AdoptionBy.
  bool discards_held = false;
  bool checkpoint = false;
  bool copy = false;       // For a reshard. The ledger says of what.
  bool trims_all = false;  // In a layout's first round, since its shards may divide rows unevenly.
  bool sketches_counts = false;  // As in RoundScale, after the rest.
};

// The job's control state at one version: a pure function of the committed rounds.
class Ledger {
 public:
  struct Member {
    MemberId id;
    int worker;  // Index into state().workers().
  };

  explicit Ledger(pb::LedgerState state = {});

  // Throws std::logic_error if the manifest breaks an invariant. The ledger is then unusable.
  // `squares` are those of all shards, and count only if the round clips.
  RoundEffect Apply(const pb::Manifest& manifest, const pb::Squares& squares = {});

  const pb::LedgerState& state() const { return state_; }
  Version version() const { return state_.version(); }
  RoundId round() const { return state_.round(); }
  // Equal digests show that two ledgers agree, or did a few hundred rounds ago.
  uint64_t digest() const { return state_.digest(); }
  const Catalog& catalog() const { return catalog_; }
  // Whether the tables hold only part of a checkpoint. Then nobody may join or read.
  bool restoring() const { return state_.restoring() != 0; }
  // Whether that is for a rollback. Then workers and readers wait, and are not refused.
  bool replacing() const { return state_.replacing(); }
  // Whether the tables hold any step. A rollback may take them all back.
  bool trained() const { return state_.progress() > 0; }
  // Whether the minimum is a lockstep clock. Then it is the only clock that anyone may begin.
  bool InLockstep() const { return BoundAt(state_.schedule(), state_.minimum()) == kLockstep; }

  // Counts only the clocks in which somebody trained. Rows age by it.
  Clock TrainingClock() const { return state_.highest_trained_clock() - state_.idle_clocks(); }

  std::span<const Member> live() const { return live_; }      // In order of id.
  std::span<const Member> parked() const { return parked_; }  // Likewise.
  // Dead members, whose workers lockstep's next round waits for. Likewise.
  std::span<const Member> awaited() const { return awaited_; }
  const pb::WorkerRecord& record(Member member) const { return state_.workers(member.worker); }
  const pb::WorkerRecord* FindLive(MemberId id) const;
  const pb::WorkerRecord* FindParked(MemberId id) const;
  const pb::WorkerRecord* FindAwaited(MemberId id) const;
  const pb::WorkerRecord* FindWorker(std::string_view name) const;
  // Its place in state().tables(), until it is dropped.
  std::optional<uint32_t> TableNumber(TableId table) const;
  // Whether a client that has seen only that version means an earlier table of the name.
  bool ReplacedAfter(TableId table, Version seen) const;
  std::vector<uint32_t> TablesChangedAfter(Version seen) const;
  uint64_t DenseBytesDeclaredAfter(Version seen) const;  // On each shard.
  const pb::PassRecord* FindPass(std::string_view name) const;
  const pb::Outcome* FindOutcome(Peer session, uint64_t sequence) const;
  // For a command that has no outcome: whether it may have had one.
  bool MayHaveForgotten(const pb::Command& command) const;

  // Why no correct worker could have made this step; empty if one could.
  std::string StepError(const pb::Step& step) const;
  bool Admits(const pb::Join& join) const;
  // The answer, if the pass is finished or is of other data, or the request is incomplete.
  std::optional<pb::Outcome> TurnAway(const pb::Command::JoinPass& join) const;
  // A look-up of the name that began before this version may be out of date. 0 if none is needed.
  Version ForgottenSince(std::string_view name) const;
  // Changes whenever a pass is finished.
  Version pass_finished_at() const { return pass_finished_at_; }
  // Why a table cannot be declared; empty if it is new, or the same as before. It may
  // name any rate, or value of an option, that the table has had.
  std::string DeclarationError(const pb::TableSpec& spec) const;
  // Whether declaring this known table again would give it a shape.
  bool LacksShapeOf(const pb::TableSpec& spec) const;

 private:
  bool UnderFirstRules() const { return state_.rules() == kFirstRules; }
  void ApplySteps(const pb::Manifest& manifest);
  void ApplyJoins(const pb::Manifest& manifest);
  int AddWorker(pb::WorkerRecord worker);
  void Depart(const pb::Departure& departure);
  void Expel(MemberId id, std::string death);
  void MeasureClocks();
  void AdvanceHorizon(bool start);
  void UpdateDigest(const pb::Manifest& manifest);
  void Note(std::string_view kind, std::string text);
  pb::WorkerRecord& Live(MemberId id);
  void IndexWorkers();

  // In awaited.cc.
  void Dismiss(pb::WorkerRecord& worker);
  void DismissOthers(Peer session);
  void StopAwaiting(MemberId id, std::string_view why = "");
  void AwaitOnlyInLockstep();

  // In commands.cc. Each action refuses before it changes anything.
  static void Refuse(const std::string& error);  // Throws InvalidArgument, unless it is empty.
  void ApplyCommands(const pb::Manifest& manifest, RoundEffect& effect);
  void Evict(const pb::Command& command);
  void Run(const pb::Command& command, size_t position, pb::Outcome& outcome, RoundEffect& effect);
  bool ChangeTables(const pb::Command& command, pb::Outcome& outcome, RoundEffect& effect);
  void NoteCommand(const pb::Command& command, std::string_view kind, std::string_view what);
  void NoteTablesChangedBy(const RoundEffect& effect);
  void MoveBound(int64_t bound);
  void SetMode(BoundRange mode);
  void ForgetOutcomes();
  void IndexOutcomes();
  void IndexOverwrite(const pb::Outcome& outcome);
  // Nobody can have begun this clock, nor begin it without seeing the present version.
  Clock Boundary() const { return state_.horizon() + 1; }

  // In ageing.cc.
  void CountTraining(const pb::Manifest& manifest, bool skips_scaled);
  void CountCommonClocks(const std::set<Clock>& trained, uint32_t most_uncounted);
  void CountNewClocks(const std::set<Clock>& trained);
  void ForgetUncounted(uint32_t steps);
  void CountTrainingAsBefore(const std::set<Clock>& trained);

  // In conditions.cc.
  bool AssignIf(const pb::Command& command, pb::Outcome& outcome, const RoundEffect& effect);
  pb::Condition::Conflict ConflictWith(const pb::Condition& condition) const;

  // In pieces.cc.
  bool TakePiece(const pb::Command& command, size_t position, pb::Outcome& outcome,
                 RoundEffect& effect);
  void ClaimPieces(const pb::Command& command, RoundEffect& effect);
  void DiscardPieces(RoundEffect& effect);
  void DiscardLapsedPieces(RoundEffect& effect);

  // In tables.cc.
  bool Declare(const pb::TableSpec& spec);
  bool Load(const pb::Command::Load& load, Peer session, bool is_new);
  void NoteChange(int number);
  void Reserve(uint64_t bytes, std::string_view what);
  void AddTable(pb::TableRecord table);
  void IndexTable(uint32_t number);
  void SetRate(const pb::Command::SetRate& change);
  void SetRateOf(int number, double lr);
  int NumberOf(const std::string& table) const;
  void Drop(int number);
  // Leaves the effect alone if a declaration needs no change.
  void Alter(const pb::TableChange& asked, RoundEffect& effect);
  // Changes a copy of the table's record, and reserves the room that this needs.
  void PlanChange(pb::TableChange change, pb::TableRecord& table, RoundEffect& effect);
  void AdoptShape(const pb::TableSpec& spec);

  // In crowding.cc.
  void EvictWhileFull(const pb::Manifest& manifest, RoundEffect& effect);
  void AgeAllRowsAsBefore(const pb::Manifest& manifest, RoundEffect& effect);

  // In passes.cc.
  const pb::PassRecord* PassOf(const pb::Command::JoinPass& join) const;
  void JoinPass(const pb::Command::JoinPass& join, pb::Outcome& outcome);
  pb::PassRecord& AddPass(const pb::Command::JoinPass& join);
  void GrowPass(const pb::Command::JoinPass& join, pb::Outcome& outcome);
  uint64_t FirstUnsavedItem(const pb::PassRecord& pass) const;
  void UsePass(pb::WorkerRecord& worker, const pb::PassUse& use);
  std::string Retire(const pb::Command::Retire& retire);  // Returns the files' names.
  std::string Admit(const pb::Command::Retire& admit);    // Likewise.
  void Exclude(const pb::Command::Exclude& exclude, pb::Outcome& outcome);
  void KeepExclusions(pb::PassRecord& pass);
  void NoteNewParts(pb::PassRecord& pass, uint64_t count);
  pb::PassRecord& PassInUse(const std::string& name);
  void NoteIfFinished(pb::PassRecord& pass);
  void LeavePass(pb::WorkerRecord& worker);
  void GiveBackShare(pb::PassRecord& pass, pb::WorkerRecord& worker);
  pb::PassRecord* MutablePass(std::string_view name);
  void IndexPasses();

  // In surveys.cc.
  pb::Findings FindingsOf(const pb::Command::JoinPass& join) const;
  void TakeNews(const pb::Command& command, pb::Outcome& outcome);
  bool WorkerHasGone(const pb::Claim& claim) const;
  void NoteWholeListing(pb::PassRecord& pass, pb::Outcome& outcome);

  // In forgetting.cc.
  void Forget(const pb::Manifest& manifest, RoundEffect& effect);
  void ForgetWorkers(size_t kept, RoundEffect& effect);
  void ArchiveWorkers(const std::vector<int>& places, RoundEffect& effect);
  void ForgetPasses(size_t kept, RoundEffect& effect);
  void OpenArchive(RoundEffect& effect);
  void Mark(std::string_view name, Version since, RoundEffect& effect);

  // In resharding.cc.
  bool BeginReshard(const pb::Layout& layout);
  bool AbandonReshard(uint32_t layout);
  void AdvanceReshard(const pb::Manifest& manifest, RoundEffect& effect);

  // In restore.cc.
  void Restore(const pb::Command::Restore& restore, pb::Outcome& outcome, RoundEffect& effect);
  void BeginRestore(const pb::LedgerState& saved, RoundEffect& effect);
  void BeginRollback(const pb::Command::Restore& restore, RoundEffect& effect);
  void TakeOver(const pb::LedgerState& saved, RoundEffect& effect);
  void RestoreWorker(pb::WorkerRecord saved);
  void RestorePosition(const pb::WorkerRecord& saved);
  void VoidLookups(RoundEffect& effect);
  void NoteRollback();

  pb::LedgerState state_;
  // Of the round being applied.
  int64_t unix_millis_ = 0;
  uint64_t free_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
  bool reserves_rounds_ = false;

  Catalog catalog_;
  absl::flat_hash_map<TableId, uint32_t> table_numbers_;
  std::set<std::pair<Version, uint32_t>> table_changes_;
  std::set<uint32_t> vacant_numbers_;
  std::vector<Member> live_;
  std::vector<Member> parked_;
  std::vector<Member> awaited_;
  absl::flat_hash_map<std::string, int> workers_by_name_;
  absl::flat_hash_map<std::string, int> passes_by_name_;
  Version pass_finished_at_ = 0;
  absl::flat_hash_map<std::pair<Peer, uint64_t>, int> outcomes_;
  absl::flat_hash_map<Peer, uint64_t> last_overwrites_;  // Their sequence numbers, by session.
};

ExtraClocks ExtraClocksOf(const pb::LedgerState& state);

// Unlike Ledger::trained, it counts weightless steps.
bool HoldsAnyStep(const pb::LedgerState& state);

}  // namespace paceline

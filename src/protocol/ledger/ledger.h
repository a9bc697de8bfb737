#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/round_scale.h"
#include "model/table_spec.h"
#include "protocol/ledger/schedule.h"
#include "protocol/wire/ids.h"
#include "protocol/wire/ledger.pb.h"

namespace paceline {

constexpr const char* kHalfRestored =
    "the job is half restored. If `paceline restore` has stopped, run it again";

inline bool HasGone(const pb::WorkerRecord& worker) {
  return worker.state() == pb::WorkerRecord::LEFT || worker.state() == pb::WorkerRecord::DEAD;
}

// What a committed round asks of a shard's tables, in this order.
struct RoundEffect {
  std::optional<RoundScale> scale;  // Set if the round holds steps, or moves the clock.
  std::vector<pb::TableSpec> declared;
  std::vector<size_t> uploads;  // The commands whose uploads count.
  bool checkpoint = false;
};

// The job's control state at one version: a pure function of the committed manifests.
class Ledger {
 public:
  struct Member {
    MemberId id;
    int worker;  // Index into state().workers().
  };

  explicit Ledger(pb::LedgerState state = {});

  RoundEffect Apply(const pb::Manifest& manifest);

  const pb::LedgerState& state() const { return state_; }
  Version version() const { return state_.version(); }
  RoundId round() const { return state_.round(); }
  const Catalog& catalog() const { return catalog_; }
  // Whether the tables hold only part of a checkpoint. Then nobody may join or read.
  bool restoring() const { return state_.restoring() != 0; }
  // Whether the minimum is a lockstep clock. Then it is the only clock that anyone may begin.
  bool InLockstep() const { return BoundAt(state_.schedule(), state_.minimum()) == kLockstep; }

  // Counts only the clocks in which somebody trained. Rows age by it.
  Clock TrainingClock() const { return state_.highest_trained_clock() - state_.idle_clocks(); }

  std::span<const Member> live() const { return live_; }      // In order of id.
  std::span<const Member> parked() const { return parked_; }  // Likewise.
  const pb::WorkerRecord& record(Member member) const { return state_.workers(member.worker); }
  const pb::WorkerRecord* FindLive(MemberId id) const;
  const pb::WorkerRecord* FindParked(MemberId id) const;
  const pb::WorkerRecord* FindWorker(std::string_view name) const;
  // Its place in state().tables(), which never changes.
  std::optional<uint32_t> TableNumber(TableId table) const;
  const pb::PassRecord* FindPass(std::string_view name) const;
  const pb::Outcome* FindOutcome(Peer session, uint64_t sequence) const;

  // Why no correct worker could have made this step; empty if one could.
  std::string StepError(const pb::Step& step) const;
  bool Admits(const pb::Join& join) const;
  // Whether that very pass is known, and all of its items are saved. That never changes again.
  bool HasFinished(const pb::Command::JoinPass& join) const;
  // Why a table cannot be declared; empty if it is new, or the same as before.
  std::string DeclarationError(const pb::TableSpec& spec) const;

 private:
  void ApplySteps(const pb::Manifest& manifest);
  void ApplyJoins(const pb::Manifest& manifest);
  void CountTraining(const pb::Manifest& manifest);
  void Depart(const pb::Departure& departure);
  void Expel(MemberId id, std::string death);
  void IndexTable(uint32_t number);
  void MeasureClocks();
  void AdvanceHorizon(bool start);
  void Note(std::string_view kind, std::string text);
  pb::WorkerRecord& Live(MemberId id);
  pb::PassRecord* MutablePass(std::string_view name);

  // In commands.cc. Each action throws InvalidArgument before it changes anything.
  void ApplyCommands(const pb::Manifest& manifest, RoundEffect& effect);
  void Run(const pb::Command& command, size_t position, RoundEffect& effect);
  bool Declare(const pb::TableSpec& spec);
  void SetMode(int64_t bound);
  void SetRate(const pb::Command::SetRate& change);
  void JoinPass(const pb::Command::JoinPass& join, Peer session);
  void IndexOutcomes();
  // Nobody can have begun this clock, nor begin it without seeing the present version.
  Clock Boundary() const { return state_.horizon() + 1; }

  // In restore.cc.
  void Restore(const pb::Command::Restore& restore, RoundEffect& effect);
  void BeginRestore(const pb::LedgerState& saved, RoundEffect& effect);
  void RestoreWorker(pb::WorkerRecord saved);

  pb::LedgerState state_;
  int64_t unix_millis_ = 0;  // Of the round being applied.
  Catalog catalog_;
  absl::flat_hash_map<TableId, uint32_t> table_numbers_;
  std::vector<Member> live_;
  std::vector<Member> parked_;
  absl::flat_hash_map<std::string, int> workers_by_name_;
  absl::flat_hash_map<std::pair<Peer, uint64_t>, int> outcomes_;
};

}  // namespace paceline

#pragma once

#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/ledger/ledger.h"
#include "sim/oracle/barrier_oracle.h"
#include "sim/oracle/reference_model.h"
#include "sim/oracle/weight_oracle.h"
#include "sim/world/world.h"

namespace paceline::sim {

using StepId = std::pair<MemberId, Clock>;

// A step as its worker made it.
struct PushedStep {
  std::string worker;
  Rows updates;
  uint64_t examples = 0;
  std::string cursor;
  std::string pass;
  std::vector<uint64_t> items;
  Version seen_version = 0;
  double clip_norm = 0;
  bool rounded = false;  // It allows that, for kWeights.
  bool is_hot = false;   // Its hint has kWeights.

  Version saved_at = 0;
  double fleet = 0;        // It was weighed as one of so many steps like it.
  bool set_aside = false;  // It was open at a pause, so its worker may have been parked.
  bool reported_dropped = false;
};

// The one true sequence of rounds, and what each version must hold. It judges each round as it
// commits. A ledger tells it the protocol's free choices (a joiner's id and clock, a boundary, who
// is evicted, a round's share of a clock), and nothing that a promise decides.
class History {
 public:
  struct State {
    RoundId round = 0;
    ReferenceModel model;
    std::map<MemberId, Clock> next_clocks;                  // Of the live.
    Clock lowest_step = std::numeric_limits<Clock>::max();  // In this round.
  };

  explicit History(World& world) : world_(world) {}

  void NotePush(StepId id, PushedStep step);
  void NoteUpload(Peer session, uint64_t sequence, const Cells& values);
  bool has_replaced_optimizer() const { return has_replaced_optimizer_; }
  // A worker has begun the clock, so its mode and rate may no longer change.
  void NoteBegun(Clock clock) { highest_begun_ = std::max(highest_begun_, clock); }
  void Commit(const pb::Manifest& manifest);
  // The commit record has named the next layout.
  void Reshard();
  // A version that two layouts have counts as the older one's.
  uint32_t ShardsAt(Version version) const;

  // Whether `version` has every step below `clock` that has been saved so far.
  bool Complete(Version version, Clock clock) const;
  // Fails now, or at a later commit, if a step below `clock` is saved after `version`.
  void RequireComplete(Version version, Clock clock, std::string_view claim);

  // The steps that could yet be saved on top of `version`.
  std::vector<const PushedStep*> Unsaved(Version version) const;

  Version latest() const { return states_.size() - 1; }
  const State& at(Version version) const;
  PushedStep& step(StepId id) { return steps_.at(id); }
  int64_t BoundOf(Clock clock) const { return std::prev(bounds_.upper_bound(clock))->second; }
  std::string CursorOf(const std::string& worker, Version version) const;
  size_t ItemsSaved(const std::string& pass, Version version = UINT64_MAX);
  // Whether another restorer has finished this one's rollback, or has begun another.
  bool Overtaken(const pb::Command::Restore& restore) const;
  // 0 if the command has not run.
  Version VersionOfCommand(Peer session, uint64_t sequence) const;
  bool AcceptedDeclaration(Peer session, uint64_t sequence) const {
    return declarations_.contains({session, sequence});
  }
  const Ledger& ledger() const { return ledger_; }
  BarrierOracle& barriers() { return barriers_; }

 private:
  using CommandId = std::pair<Peer, uint64_t>;

  struct Checkpoint {
    BoundRange mode = kLockstep;
    std::map<Clock, int64_t> bounds;
    std::map<Clock, double> rates;
    Clock next_clock = 0;
  };

  // Whether a step that was saved then is in that version, and not yet to come or undone.
  bool Counts(Version saved_at, Version version) const;
  bool IsTrained(const std::vector<Version>& saves, Version version) const;
  void RollBack(Version to, Clock boundary, State& state);
  void SetMode(BoundRange mode, Clock boundary);
  void Park(MemberId member);
  // Applies the round to the ledger too.
  void SaveSteps(const pb::Manifest& manifest, State& state);
  void EvictWhileFull(const std::map<std::string, MemberId>& crowded_out, const RoundEffect& effect,
                      ReferenceModel& model);
  void SaveStep(const pb::Step& step, PushedStep& pushed, State& state);
  void FollowMembers(State& state);
  void CheckLockstep(const pb::Manifest& manifest, const State& before, const State& after);
  void RunCommand(const pb::Command& command, State& state);
  template <typename Value>
  void Schedule(std::map<Clock, Value>& schedule, Clock boundary, Value value);

  World& world_;
  Ledger ledger_;
  BarrierOracle barriers_{world_};
  WeightOracle weights_{world_};
  std::vector<State> states_{1};
  std::map<StepId, PushedStep> steps_;
  std::map<std::string, std::vector<StepId>> saved_by_name_;
  std::map<CommandId, Cells> uploads_;
  bool has_replaced_optimizer_ = false;
  std::map<CommandId, Version> commands_;
  std::set<CommandId> declarations_;  // That were accepted.
  std::map<std::string, std::map<uint64_t, std::vector<Version>>> items_saved_;
  std::map<Version, Checkpoint> checkpoints_;
  std::map<Version, Version> rollbacks_;  // When each began, and to which version it went.
  std::map<std::string, Version> dropped_at_;
  std::map<Version, uint32_t> shards_until_;
  // By table and clock: the last member when a refusal first came, or last cost it rows.
  std::map<std::pair<std::string, Clock>, MemberId> last_member_when_crowded_;
  BoundRange mode_ = kLockstep;  // The operator's latest.
  std::map<Clock, int64_t> bounds_;
  std::map<Clock, double> rates_;  // Of kWeights.
  std::set<MemberId> parked_;
  MemberId last_member_ = 0;
  Clock highest_begun_ = -1;
  Clock highest_saved_ = -1;
  Clock closed_below_ = 0;  // Somebody was told that every step below this is in.
};

}  // namespace paceline::sim

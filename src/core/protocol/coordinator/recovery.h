#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/coordinator/roll_call.h"

namespace paceline {

// Where a new generation goes on from.
struct Inheritance {
  pb::LedgerState ledger;  // Its round may be uncommitted.
  Version committed_version = 0;
  RoundId committed_round = 0;
  std::optional<pb::Squares> committed_squares = {};
  uint64_t era = 0;
  std::vector<pb::Release> given_up = {};  // At the operator's word.
  uint64_t unproved_era = 0;  // The era, if a disk that did not answer may hold a later commit.
};

// A new generation's first task: to fence off the older ones, and learn what they may have
// committed.
class Recovery {
 public:
  Recovery(const CoordinatorConfig& config, const RecordKeeper& keeper, Host& host,
           const ReplicaRoster& roster);
  Recovery(const Recovery&) = delete;
  Recovery& operator=(const Recovery&) = delete;

  void OnReply(Peer from, const pb::PromiseReply& reply);
  void OnLedger(pb::LedgerState ledger);
  // One of a later layout says whether the job has moved to it.
  void OnNextServer(const pb::Node& server, bool has_served);
  void Tick();

  void Allow(pb::GoOn consent) { consent_ = std::move(consent); }
  pb::Prospect ProspectOf(const pb::GoOn& consent) const;
  bool JobIsLost() const { return CallRoll(consent_).JobIsLost(); }
  // All that may hold a shard.
  const std::map<std::string, pb::Node>& servers() const { return testimony_.servers; }
  // Those that a reshard was to move the job to, and that have not denied that it did.
  const std::map<std::string, pb::Node>& silent_next_servers() const { return silent_next_; }
  // One of `servers` that must answer, and has not. 0 if there is none.
  Peer awaited() const { return awaited_; }
  std::optional<Inheritance>& result() { return result_; }
  // A generation that a replica has promised to another coordinator; 0 if none is in the way.
  uint64_t refused_by() const { return refused_by_; }
  // Set if the replicas know better than the record. Recovery must start again under this one.
  const std::optional<pb::CommitRecord>& amended_record() const { return amended_record_; }
  const std::string& WaitingFor() const { return waiting_for_; }
  // Once it has taken long, tells a client why, so that the client's timeouts name the cause.
  void ExplainDelay(Peer client);

 private:
  using Held = pb::PromiseReply::Held;

  void Meet(const pb::Node& node);
  void MeetServersOf(const pb::SlotMap& slot_map);
  void MeetNextServers(const pb::LedgerState& ledger);
  void Withdraw(const std::string& name);
  void ForgetTheUnreachable();
  void CountFenced();
  bool Fenced(uint32_t shard) const;
  RollCall CallRoll(const pb::GoOn& consent) const;
  std::string Obstacle(const RollCall& roll_call, const pb::GoOn& consent) const;
  // Null if it has not answered for its slot.
  const pb::PromiseReply* ReplyOf(const ReplicaRoster::Slot& slot) const;
  bool SlotHolds(const ReplicaRoster::Slot& slot, RoundId round) const;
  bool EveryShardHolds(RoundId round) const;
  // Sets nothing if the round does not clip. False if it does, and a shard's part is yet to come.
  bool FindSquares(RoundId round, std::optional<pb::Squares>& squares) const;
  Held ChooseBase(const Tip& committed) const;
  void Review();
  void AskForLedger(RoundId base);

  const CoordinatorConfig& config_;
  Host& host_;
  const ReplicaRoster& roster_;
  pb::Promise promise_;
  pb::GoOn consent_;
  Testimony testimony_;
  const pb::CommitRecord& record_ = testimony_.record;
  std::map<Peer, std::string> names_;
  std::map<std::string, Time> answered_at_;
  std::set<std::string> unused_;
  std::map<std::string, pb::Node> silent_next_;
  std::optional<pb::CommitRecord> amended_record_;
  std::string waiting_for_;
  Peer awaited_ = 0;
  uint32_t shards_fenced_ = 0;
  uint64_t refused_by_ = 0;
  std::optional<RoundId> base_;
  Time started_;
  Time asked_at_;
  Time base_since_;
  Time ledger_asked_at_;
  size_t ledger_requests_ = 0;
  std::optional<Inheritance> result_;
};

}  // namespace paceline

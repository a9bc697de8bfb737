#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/coordinator/roll_call.h"

namespace paceline {

// Where a new generation goes on from.
struct Inheritance {
  pb::LedgerState ledger;  // Its round may be uncommitted.
  Version committed_version = 0;
  RoundId committed_round = 0;
  std::optional<pb::Squares> committed_squares = {};
};

// A new generation's first task: to fence off the older ones, and learn what they may have
// committed.
class Recovery {
 public:
  Recovery(const CoordinatorConfig& config, const pb::CommitRecord& record, Host& host,
           const ReplicaRoster& roster);

  void OnReply(Peer from, const pb::PromiseReply& reply);
  void OnLedger(pb::LedgerState ledger);
  void Tick();

  RollCall& roll_call() { return roll_call_; }
  const RollCall& roll_call() const { return roll_call_; }
  std::optional<Inheritance>& result() { return result_; }
  // A generation that a replica has promised to another coordinator; 0 if none is in the way.
  uint64_t refused_by() const { return refused_by_; }
  // Set if the replicas know a later slot map than the record. Recovery must start again under it.
  const std::optional<pb::SlotMap>& forgotten_slot_map() const { return forgotten_slot_map_; }
  std::string WaitingFor() const;
  // Once it has taken long, tells a client why, so that the client's timeouts name the cause.
  void ExplainDelay(Peer client);

 private:
  using Held = pb::PromiseReply::Held;

  void CompareSlotMap(const pb::SlotMap& slot_map);
  void ForgetTheUnreachable();
  void CountFenced();
  bool Fenced(uint32_t shard) const;
  bool Holds(const ReplicaRoster::Slot& slot, RoundId round) const;
  bool Remembers(uint32_t shard, const Held& committed) const;
  bool EveryShardHolds(RoundId round) const;
  // Sets nothing if the round does not clip. False if it does, and a shard's part is yet to come.
  bool FindSquares(RoundId round, std::optional<pb::Squares>& squares) const;
  Held HighestCommitted() const;
  RoundId ChooseBase() const;
  void AskForLedger();

  Host& host_;
  const ReplicaRoster& roster_;
  pb::Promise promise_;
  Held recorded_;
  pb::SlotMap slot_map_;
  std::optional<pb::SlotMap> forgotten_slot_map_;
  std::map<Peer, pb::PromiseReply> replies_;
  RollCall roll_call_;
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

#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/histories.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// What one recovery has learnt. Servers go by their names.
struct Testimony {
  using Replies = std::map<std::string, pb::PromiseReply>;

  pb::CommitRecord record;
  bool record_is_proved = false;
  std::map<std::string, pb::Node> servers;  // All that may hold a shard.
  Replies replies;
  Replies withdrawn;  // The furthest of each server that has since gone, or come back with less.
};

// Judges whether enough servers have answered, and which commit the job goes on from.
//
// A majority of a shard is enough while the commit record is proved, or if those replicas are
// witnesses. Otherwise the record is only a floor, and the one good copy may be on any server, so
// all must answer. And if none holds anything, that alone does not make the job a new one.
class RollCall {
 public:
  using Names = std::set<std::string>;

  // It refers to all of these.
  RollCall(const CoordinatorConfig& config, const ReplicaRoster& roster, const Testimony& testimony,
           const pb::GoOn& consent);
  RollCall(const RollCall&) = delete;
  RollCall& operator=(const RollCall&) = delete;

  // What the job must wait for before it goes on from these replies. Empty if nothing.
  const std::string& objection() const { return objection_; }
  // Those that must answer, and have not.
  const Names& silent() const { return silent_; }
  // Whether all have answered, but for those that are excused.
  bool HasHeardAll() const { return Silent(Everybody()).empty(); }
  // The job was founded, and no copy of it is left.
  bool JobIsLost() const;

  // The rest only without an objection.
  const Tip& committed() const { return chosen_->tip(); }
  // Names a shard of which no answer holds that commit.
  std::optional<std::string> Lack() const;
  // The record as it must be before the job goes on, if it is not so.
  std::optional<pb::CommitRecord> AmendedRecord() const;
  // Whether the record names the last commit, and nothing can have been lost.
  bool IsSeamless() const;
  // Whether neither the record nor any shard's witnesses vouch for that commit.
  bool HasNoProof() const { return unproved_shards_.size() == roster_.shards(); }
  std::vector<pb::Release> GivenUp() const;
  // Describes what has been seen, and is not on the chosen history.
  std::vector<std::string> Rivals() const;

 private:
  void Judge(bool with_floor);
  void GatherCopies(bool with_floor);
  Copy ClaimOf(const std::string& name, const pb::PromiseReply& reply) const;
  const Copy* RecordCopy() const;
  bool RecordProves(const History& history) const;
  bool IsWitnessed(const History& history, const Seating& seating, uint32_t shard) const;
  std::vector<uint32_t> UnprovedShards(const History& history) const;
  Names Everybody() const;
  Names Awaited() const;
  Names Away() const;
  Names Silent(Names names) const;
  bool IsExcused(const std::string& name) const;
  std::optional<uint32_t> ShardWithoutCommit() const;
  bool MayGiveUpFloor() const;
  bool AllAreEmpty() const;
  bool WasFounded() const;
  std::string Object() const;
  std::string ObjectToSilence() const;
  std::string ObjectToEmptiness() const;
  std::string DescribeHistories() const;

  const CoordinatorConfig& config_;
  const pb::CommitRecord& record_;
  const ReplicaRoster& roster_;
  const Testimony& testimony_;
  const pb::GoOn& consent_;
  Terms recorded_terms_;
  std::vector<Copy> copies_;
  std::vector<History> histories_;
  const History* chosen_ = nullptr;
  std::vector<uint32_t> unproved_shards_;
  Version given_up_floor_ = 0;
  Names silent_;
  std::string objection_;
};

bool Holds(const pb::PromiseReply& reply, RoundId round);

}  // namespace paceline

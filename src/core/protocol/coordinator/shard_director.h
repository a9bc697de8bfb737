#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/capacity_watch.h"
#include "core/protocol/coordinator/placement_publisher.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/round_tracker.h"

namespace paceline {

// The active coordinator's side of the replicas: it hears their beats, carries out changes of
// primary, and keeps each replica told of its role and of what is committed.
class ShardDirector {
 public:
  ShardDirector(Host& host, const ReplicaRoster& roster, MachineHealth& health,
                RecordKeeper& keeper, const CapacityWatch& capacity, EventLog& event_log,
                const Inheritance& inheritance);
  ShardDirector(const ShardDirector&) = delete;
  ShardDirector& operator=(const ShardDirector&) = delete;

  Stamp NextStamp() { return ++stamp_; }
  bool HasIssued(Stamp stamp) const { return stamp > keeper_.first_stamp() && stamp <= stamp_; }

  void OnBeat(ReplicaRoster::Position at);
  // Call when the roster has changed who sits where.
  void OnSlotsChanged();
  void OnReach(uint32_t shard, const Reach& reach) { primaries_.OnReach(shard, reach); }
  // Acts on timeouts and lost connections.
  void Review();

  // Whether every shard has a primary and a majority.
  bool Available() const { return available_; }
  void SendToPrimaries(const Message& message);

  void Prepare(const pb::Manifest& manifest) { round_.Open(manifest); }
  // Closed again if it can never be prepared. Then Prepare may be called anew.
  const RoundTracker& round() const { return round_; }
  // Whether a newcomer has caught up, and needs only a round to take its slot.
  bool NewcomerReady() const { return newcomer_ready_; }
  void AnnounceCommit(const pb::LedgerState& ledger);
  // The highest version that a majority of every shard has applied.
  Version AppliedEverywhere() const;

  // Passed once a majority of a shard has shown, since the call, that it obeys this generation.
  Stamp RequestConfirmation();
  bool Confirmed(Stamp ticket) const;

  const pb::Directive::Lineage& lineage() const { return lineage_; }
  const Primaries& primaries() const { return primaries_; }
  const PlacementPublisher& placement() const { return placement_; }
  // Receipts gathered under an earlier placement may be from a replica that is no longer primary.
  Stamp receipts_epoch() const { return receipts_epoch_; }
  // Names a shard that holds the round up; empty if none does.
  std::string Delay() const;
  std::vector<std::string> Warnings() const;

 private:
  using Position = ReplicaRoster::Position;
  struct Slot {
    Peer peer = 0;
    uint64_t boot = 0;
    uint64_t boot_ticket = 0;  // From the record keeper.
    bool told_confirmed = false;
    bool rebuild = false;
    Stamp directive = 0;  // The last that it must have seen.
    Time directed_at;
    RoundId timed_round = 0;  // The last whose bytes were counted.
  };
  struct Shard {
    std::vector<Slot> slots;
    bool has_majority = false;
    Version applied = 0;
    std::string dispute;  // Set while its replicas differ, and no majority has agreed since.
  };

  void ReviewSlot(Position at);
  void TimeReplica(Position at, Duration elapsed);
  void ReviewMajority(uint32_t shard);
  void CompareDigests(Position at);
  void NoteRebuild(const ReplicaRoster::Slot& slot);
  bool NewcomerIsClose(uint32_t shard) const;
  void CountVotes(uint32_t shard) { round_.CountVotes(shard, NewcomerIsClose(shard)); }

  void Name(const std::optional<Primaries::Change>& change);
  // A new term makes the workers offer again what the primary lacks or has refused.
  void RenewTerm(uint32_t shard) { Name(Primaries::Change{shard, primaries_.of(shard)}); }
  void OnSliceMissing(uint32_t reporter);
  void ReplaceStragglers();
  void HandOverBetweenRounds();

  void ExtendLineage(const pb::LedgerState& ledger);
  void Direct(Position at, bool answer = false);
  void DirectShard(uint32_t shard, bool answer = false);
  void AskForConfirmation();

  Host& host_;
  const ReplicaRoster& roster_;
  MachineHealth& health_;
  RecordKeeper& keeper_;
  const CapacityWatch& capacity_;
  EventLog& event_log_;
  Primaries primaries_;
  RoundTracker round_;
  PlacementPublisher placement_;

  Stamp stamp_;
  Time reviewed_ = host_.Now();
  std::vector<Shard> shards_;
  std::map<Peer, std::pair<uint64_t, uint32_t>> rebuilds_noted_;  // A boot, and its count.
  std::set<Peer> last_heard_as_standby_;
  bool available_ = false;
  bool newcomer_ready_ = false;
  pb::Directive::Lineage lineage_;
  Version committed_version_;
  RoundId committed_round_;
  std::optional<pb::Squares> committed_squares_;
  Stamp receipts_epoch_ = 0;
  Stamp wanted_confirmation_ = 0;
  Stamp asked_confirmation_ = 0;
};

}  // namespace paceline

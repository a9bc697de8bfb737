#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/coordinator/coordinator_host.h"

namespace paceline {

// A replica this far behind is as good as up to date.
constexpr Version kCloseVersions = 2;

// Whether a newcomer to the shard may take its slot with the next round.
bool IsClosing(const pb::SlotMap& slot_map, uint32_t shard);
bool IsClosing(const pb::Assignment& entry);

// A job whose folders were copied has new addresses, which the record cannot know.
const pb::Node& AsConfigured(const CoordinatorConfig& config, const pb::Node& recorded);

// What the job must wait for if the job file has lost slots since these moves. Otherwise empty.
std::string Misfit(const CoordinatorConfig& config, const pb::SlotMap& slot_map);

// Who holds each shard's slots. During a move the newcomer follows the voters.
using Seating = std::vector<std::vector<pb::Node>>;
Seating SeatingOf(const CoordinatorConfig& config, const pb::SlotMap& slot_map);
// A server that holds two slots, because the job file was edited after that slot map was made.
std::optional<std::string> SeatedTwice(const Seating& seating);

// What every coordinator, standby or active, has heard from the replicas.
class ReplicaRoster {
 public:
  struct Position {
    uint32_t shard = 0;
    uint32_t index = 0;
  };
  struct Slot {
    pb::Node node;
    Peer peer = 0;
    pb::ReplicaBeat beat;       // The latest.
    std::optional<Time> heard;  // None once its connection broke.
    std::optional<Time> heard_directly;
    std::optional<Time> sighted;       // When a peer last heard from it.
    std::optional<Time> seen_sending;  // By anybody, while it was silent or complained of.
    bool limit_is_outdated = false;    // A peer's memory has been changed since its last beat.
    pb::Loading loading;
    std::optional<Time> loaded_more;  // When that last grew. None once it has beaten.

    bool stalls() const { return beat.stall() != pb::ReplicaBeat::NO_STALL; }
  };
  // A server without a slot.
  struct Spare : Slot {
    std::optional<uint32_t> shard;  // The only one that it can serve, once it has had one.
  };

  ReplicaRoster(const CoordinatorConfig& config, Host& host);

  // Places the servers as the commit record says. True if anything changed.
  bool Follow(const pb::CommitRecord& record);
  // A replica that is of another era does not count as caught up, whatever it says.
  void BeginEra(uint64_t era);
  void EndEra() { era_ = 0; }
  uint64_t era() const { return era_; }
  void OnOffer(Peer from, const pb::Node& node);
  void OnHello(Peer from, const pb::Node& node);
  void OnLoading(Peer from, const pb::Loading& loading);
  // None if the beat is out of date, or from a node without a slot.
  std::optional<Position> OnBeat(Peer from, pb::ReplicaBeat beat);
  void OnSeenSending(Peer peer);
  void OnDisconnect(Peer peer);
  // Greets the replicas. They beat only to coordinators that they hear, so a beat proves both ways.
  void Tick(bool active);
  // Also by way of the peers that hear it, if the slot's own connection is silent.
  void Send(const Slot& slot, Message message) const;
  // Silence before now counts against nobody, since this process was not listening.
  void ExcuseSilence() { excused_until_ = host_.Now(); }

  const CoordinatorConfig& config() const { return config_; }
  uint32_t shards() const { return slots_.size(); }
  uint32_t voters() const { return config_.shards[0].size(); }
  // The voters, and during a move the newcomer after them.
  const std::vector<Slot>& slots(uint32_t shard) const { return slots_[shard]; }
  const Slot& slot(Position at) const { return slots_[at.shard][at.index]; }
  std::optional<Position> Find(Peer peer) const;
  // With a slot or without. Null if it is unknown.
  const Slot* FindServer(const std::string& name) const;
  bool Reaches(const std::string& name) const;
  // One whose disk hangs is reached, but can neither promise nor vote.
  bool CanAnswer(const std::string& name) const;
  // Whether this process has listened for long enough to know of every server that runs.
  bool HasMetAll() const;
  // The slot that the latest directive to any of the shard's replicas named.
  std::optional<uint32_t> LastPrimary(uint32_t shard) const;
  // The slot that the shard's newcomer is to take.
  std::optional<uint32_t> SlotOnOffer(uint32_t shard) const;
  const std::map<std::string, Spare>& spares() const { return spares_; }

  uint32_t layout() const { return config_.layout; }
  // Call when the configuration has got other servers.
  void ForgetAll();

  // When any replica last beat. Since then this process may have been deaf.
  Time last_heard() const { return last_heard_; }
  // The latest time since which a majority of every shard has beaten.
  Time MajorityHeard() const;
  // When a replica last heard the holder of the commit record.
  std::optional<Time> holder_heard() const { return holder_heard_; }
  // One connection can stall on a full link, so a peer's word counts too, for a while.
  bool Reachable(const Slot& slot) const;
  // None unless it is reading its disk, and getting on.
  std::optional<uint32_t> LoadedPercent(const Slot& slot) const;
  bool MayHaveFullLink(const Slot& slot) const;
  // Whether its own transfers may be what keeps its other connections silent.
  bool CrowdsItsLink(const Slot& slot) const;
  bool Serving(const Slot& slot) const { return slot.beat.caught_up() && Reachable(slot); }

  template <typename Predicate>
  bool Majority(uint32_t shard, Predicate holds) const {
    const auto voting = std::span(slots_[shard]).first(voters());
    return static_cast<size_t>(std::ranges::count_if(voting, holds)) > voting.size() / 2;
  }
  // The same, with the shard's newcomer in the slot that is on offer.
  template <typename Predicate>
  bool MajorityOnceMoved(uint32_t shard, Predicate holds) const {
    const std::vector<Slot>& slots = slots_[shard];
    const size_t leaver = holds(slots[SlotOnOffer(shard).value()]) ? 1 : 0;
    return std::ranges::count_if(slots, holds) - leaver > voters() / 2;
  }
  bool HasMajority(uint32_t shard) const;
  // Whether all of its replicas serve.
  bool IsWhole(uint32_t shard) const;
  // Whether no majority of some shard is reachable, caught up or not.
  bool CutOff() const;
  bool HearsDirectly(const Slot& slot) const;
  // Whether two servers of one shard answer, but neither hears the other.
  bool AreCut(const Slot& one, const Slot& other) const;
  // Whether a replica is heard that does not hear the holder of the record, or the server that
  // the holder awaits.
  bool HearsOneCutFromHolder(Peer awaited) const;
  // Between any reachable replica and its peers, lately.
  Duration LongestRoundTrip() const;
  // The least memory of any replica, and as much disk as a majority has: one full disk is a fault
  // that the shard survives.
  pb::Capacity CapacityOf(uint32_t shard) const;
  uint64_t TableBytes(uint32_t shard) const;
  // Names the shards without a majority; empty if there are none.
  std::string Outage() const;

 private:
  void Reassign();
  void TakeTestimony(const Slot& witness, uint32_t shard);
  bool IsRecent(std::optional<Time> heard, Duration grace = 0s) const;
  bool NeedsRelay(const Slot& slot) const;

  const CoordinatorConfig& config_;
  Host& host_;
  pb::SlotMap slot_map_;
  std::map<std::string, Spare> spares_;
  std::vector<std::vector<Slot>> slots_;
  absl::flat_hash_map<Peer, Position> positions_;
  Time started_;
  Time excused_until_;
  Time last_heard_;
  Time greeted_;
  bool active_ = false;
  uint64_t generation_ = 0;
  uint64_t era_ = 0;
  std::optional<Time> holder_heard_;
};

}  // namespace paceline

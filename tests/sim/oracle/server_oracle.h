#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "sim/oracle/history.h"
#include "sim/world/etcd.h"

namespace paceline::sim {

// Judges the servers by what they put on the wire, on their disks and in etcd.
class ServerOracle {
 public:
  ServerOracle(World& world, History& history, SlotMap first_slot_map);

  void OnSend(const Process& from, const Process& to, const Message& message);
  void OnBoot(Peer replica, uint32_t layout, uint32_t shard);
  void OnSync(Peer replica, const Payload& record);
  void OnErase(Peer replica, RoundId round);
  void OnRecord(pb::CommitRecord record);

  Version highest_sealed() const { return highest_sealed_; }
  size_t rounds_sealed() const { return rounds_.size(); }
  size_t PrimarySlot(uint32_t shard) { return primaries_[{layout_, shard}].slot; }
  // The latest that the commit record has named.
  uint32_t layout() const { return layout_; }
  // None for a spare that never had one.
  std::optional<uint32_t> ShardOf(Peer replica) const;
  const SlotMap& slot_map() const { return slot_map_; }

 private:
  using ShardOfLayout = std::pair<uint32_t, uint32_t>;
  struct Replica {
    ShardOfLayout shard;
    Version floor = 0;  // The commit record's version when it last started.
  };
  struct Round {
    pb::Manifest manifest;
    Bytes sealed;
    uint32_t layout = 0;
    std::map<uint32_t, uint64_t> summed_by;  // The boot of a primary, by shard.
    std::set<Peer> synced;
    std::set<Peer> erased;   // And not synced again.
    std::set<Peer> keepers;  // Those that held it when it was committed.
  };
  struct Primary {
    Stamp since = 0;
    size_t slot = 0;
  };

  void OnSeal(const Process& to, const Message& message);
  void OnStage(const Process& to, const Message& message);
  void OnReceipt(const Process& from, const pb::Receipt& receipt);
  void OnReadReply(const Process& from, const pb::ReadReply& reply);
  void OnBeat(const Process& from, const pb::ReplicaBeat& beat);
  void OnDirective(const Process& to, const pb::Directive& directive);
  void FollowLayout(const pb::Layout& layout);
  SlotMap HoldersIn(const pb::SlotMap& slot_map) const;
  void FollowSlots(const pb::CommitRecord& record, bool commits);
  void RequireSlotsOfLedger(Version version) const;
  void NameKeepers(const std::vector<Round*>& chain);
  std::optional<uint32_t> ShardWithoutMajority(const Round& round) const;
  void RequireDurable(const Round& round) const;

  World& world_;
  History& history_;
  uint32_t layout_ = 0;
  SlotMap first_slot_map_;  // Of that layout.
  SlotMap slot_map_;
  Stamp slot_map_stamp_ = 0;
  std::set<std::string> sealed_slot_maps_;
  std::map<Version, pb::SlotMap> logged_slot_maps_;
  // All that etcd has held, by the writer's boot and count. It starts empty.
  std::set<std::pair<uint64_t, uint64_t>> records_{{0, 0}};
  std::map<Peer, Replica> replicas_;
  std::map<RoundId, Round> rounds_;
  std::map<std::pair<ShardOfLayout, Version>, uint64_t> digests_;
  std::map<ShardOfLayout, Primary> primaries_;
  // The attempt that last carried a slice, by replica, source and index, unless it was released.
  std::map<std::tuple<Peer, uint64_t, int64_t>, uint64_t> slices_sent_;
  std::map<std::tuple<ShardOfLayout, uint64_t, int64_t>, uint64_t>
      slice_digests_;  // By shard and key.
  Version recorded_ = 0;
  Version highest_sealed_ = 0;
  uint64_t generation_ = 0;
};

}  // namespace paceline::sim

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/coordinator_host.h"
#include "sim/world/process.h"

namespace paceline::sim {

// Servers' names, by shard and slot.
using SlotMap = std::map<std::pair<uint32_t, size_t>, std::string>;

pb::CommitRecord ParseRecord(const std::string& value);
SlotMap MovedSlots(const pb::SlotMap& slot_map);

// The commit record's key: one linearizable value, behind requests that may time out.
class Etcd {
 public:
  struct Swap {
    std::string expected;
    std::string desired;
  };
  enum class Fate : uint8_t { kAnswered, kLost, kAnswerLost, kRunsLate, kHeld };
  using Done = std::function<void(RecordAnswer, uint64_t life)>;
  using Listener = std::function<void(const pb::CommitRecord&)>;
  using Filter = std::function<Fate(const Process& caller, const std::optional<Swap>&)>;

  static constexpr Duration kTimeout = 400ms;
  static constexpr size_t kMembers = 3;

  // An operator's own etcd cannot tell its lives apart.
  Etcd(World& world, bool is_own, Listener on_change)
      : world_(world), life_(is_own ? 0 : 1), on_change_(std::move(on_change)) {}

  // Without a swap, this is a read.
  void Request(Process& caller, std::optional<Swap> swap, Done done);
  pb::CommitRecord record() const;
  uint64_t life() const { return life_; }

  void set_timeout_percent(uint64_t percent) { timeout_percent_ = percent; }
  void set_down(bool down) { down_ = down; }
  void CutOff(const Process& caller) { cut_off_.insert(caller.peer()); }
  void Reconnect(const Process& caller) { cut_off_.erase(caller.peer()); }
  // As if restored from a backup. It may end up empty.
  void RollBack(size_t writes);
  const std::string& value() const { return values_.back(); }
  // As when a member that holds this is elected.
  void Restore(const std::string& value);
  // As when every member is put back with its memory, so that the record still looks proved.
  void RestoreUnnoticed(const std::string& value);

  // Its members are only as real as their speed. Every request waits for the leader's disk.
  void AddMember(pb::Node node) { members_.push_back({std::move(node)}); }
  void set_sync_time(size_t member, Duration time) { members_.at(member).sync_time = time; }
  void set_votes(size_t member, bool votes) { members_.at(member).votes = votes; }
  size_t leader() const { return leader_; }
  void MoveLeader(const std::string& name);
  std::vector<EtcdMemberReport> Reports() const;

  // For scripts: decides each request's fate. A held request times out, and runs at ReleaseHeld.
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  void ReleaseHeld();

 private:
  struct Member {
    pb::Node node;
    Duration sync_time{};
    Duration synced{};
    bool votes = true;
  };

  Fate Judge(const Process& caller, const std::optional<Swap>& swap);
  // Returns whether it changed the value.
  bool Run(const std::optional<Swap>& swap);

  void BeginLife();

  World& world_;
  uint64_t life_;
  Listener on_change_;
  std::vector<std::string> values_{""};  // Every value so far.
  uint64_t timeout_percent_ = 0;
  bool down_ = false;
  std::set<Peer> cut_off_;
  std::vector<Member> members_;
  size_t leader_ = 0;
  Filter filter_;
  std::vector<std::optional<Swap>> held_;
};

}  // namespace paceline::sim

// The real coordinator and replica, each in a simulated process.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "core/protocol/coordinator/coordinator.h"
#include "core/protocol/replica/replica.h"
#include "sim/world/disk.h"
#include "sim/world/etcd.h"
#include "sim/world/process.h"

namespace paceline::sim {

class CoordinatorProcess : public Hosted<CoordinatorHost> {
 public:
  using Done = std::function<void(RecordAnswer)>;

  // While `is_new`, an operator's `paceline found` is running.
  CoordinatorProcess(World& world, Network& network, Etcd& etcd, CoordinatorConfig config,
                     std::function<bool()> is_new);

  pb::Status Status() const { return coordinator_->Status({}); }
  void GoOn(const pb::GoOn& consent) {
    if (running()) After({}, [this, consent] { coordinator_->OnGoOn(consent_ = consent); });
  }

  // From its next start on.
  CoordinatorConfig& config() { return config_; }
  // As `paceline go-on` first asks. None unless it is recovering.
  std::optional<pb::Prospect> Try(pb::GoOn consent) {
    consent.set_trial(true);
    return coordinator_->OnGoOn(consent);
  }

  void ReadRecord(Done done) override;
  void SwapRecord(std::string expected, std::string desired, Done done) override;
  uint64_t RecordLife() const override { return life_; }
  std::vector<EtcdMemberReport> WatchEtcd() override { return etcd_.Reports(); }
  void PreferEtcdMember(const std::string& name) override { etcd_.MoveLeader(name); }
  int64_t UnixMillis() const override;

 private:
  void Boot() override;
  void Halt() override { coordinator_.reset(); }
  void OnMessage(Sender from, Message message) override;
  void OnDisconnect(Peer peer) override { coordinator_->OnDisconnect(peer); }
  void OnTick() override { coordinator_->Tick(); }

  Etcd::Done NotingLife(Done done);

  Etcd& etcd_;
  uint64_t life_ = 0;
  CoordinatorConfig config_;
  std::function<bool()> is_new_;
  pb::GoOn consent_;  // The operator's last.
  std::optional<Coordinator> coordinator_;
};

class ReplicaProcess : public Hosted<ReplicaHost> {
 public:
  struct Listeners {
    std::function<void(uint32_t shard)> on_boot;
    SimulatedDisk::SyncListener on_sync;
    SimulatedDisk::EraseListener on_erase;
  };

  // A spare offers itself to the coordinators, and becomes a replica once it is given a shard.
  ReplicaProcess(World& world, Network& network, ReplicaConfig config, bool is_spare,
                 Listeners listeners);

  pb::ReplicaBeat Report() const { return replica_ ? replica_->Report() : pb::ReplicaBeat(); }
  bool IsWitness() const { return replica_ && replica_->IsWitness(); }
  const pb::Node& node() const { return config_.node; }
  uint32_t layout() const { return config_.node.layout(); }
  // For good, with its disk.
  void Retire();
  // It holds after restarts too.
  void set_capacity(pb::Capacity capacity);
  // From its next start on.
  void set_founding(pb::PromiseReply::Founding founding) { config_.founding = founding; }
  // Its disk may have lost a promise. Until it has caught up, it cannot know that a recovery heard
  // it.
  using IsCommitted = std::function<bool(const Round&)>;
  void NoteForgetting(IsCommitted is_committed) { forgetting_ = std::move(is_committed); }
  SimulatedDisk& disk() { return disk_; }
  // The longest that one piece of work on a lane takes.
  void set_slowness(Lane lane, Duration slowness) { LaneOf(lane).slowness = slowness; }
  void ResetSlowness();
  void DelayNextWork(Lane lane, Duration delay) { LaneOf(lane).delay = delay; }

  // It holds after restarts too, whatever the replica takes or frees.
  void set_memory_is_full(bool is_full) { memory_is_full_ = is_full; }

  void Run(Lane lane, std::function<void()> work, std::function<void()> done) override;
  int64_t FreeMemory() const override;

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };
  struct LaneState {
    Duration slowness{};
    Duration delay{};
    std::deque<Job> waiting;
    std::deque<std::function<void()>> finished;
  };

  void Boot() override;
  void Halt() override;
  void OnMessage(Sender from, Message message) override;
  void OnDisconnect(Peer /*peer*/) override {}
  void OnTick() override;

  LaneState& LaneOf(Lane lane) { return lanes_.at(static_cast<size_t>(lane)); }
  void ScheduleWork(Lane lane);
  void Work(Lane lane);
  bool MayDoubtItsHistory();

  ReplicaConfig config_;
  bool is_spare_;
  std::function<void(uint32_t shard)> on_boot_;
  SimulatedDisk disk_;
  pb::Capacity capacity_;
  bool memory_is_full_ = false;
  bool retired_ = false;
  IsCommitted forgetting_;
  std::optional<Replica> replica_;
  std::array<LaneState, static_cast<size_t>(Lane::kSnapshot) + 1> lanes_;
};

}  // namespace paceline::sim

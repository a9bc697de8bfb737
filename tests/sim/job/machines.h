#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/hosts/etcd_warden.h"
#include "sim/job/cluster.h"

namespace paceline::sim {

// A job as `paceline host` runs it on three machines. Each has a coordinator, a replica of every
// shard and an etcd member, all on one disk. The plan's spare machines follow those three.
//
// The real EtcdWarden decides when a member runs. Raft is a model: a majority of running members
// of one founding serves the commit record, which at first is the floor that a founder carries
// over. A spare joins as a learner, and is promoted at its host's next turn.
class Machines {
 public:
  static constexpr size_t kCount = 3;

  struct MemberData {
    RecordFloor carried;  // What its folder began with.
    RecordFloor logged;

    const RecordFloor& Floor() const { return logged.record.empty() ? carried : logged; }
  };
  struct DiskImage {
    MemberData etcd;
    std::vector<SimulatedDisk::Contents> replicas;  // None for an empty disk.
  };

  // Switches them all on.
  explicit Machines(Cluster& cluster);

  size_t count() const { return machines_.size(); }
  // Of the etcd that last had a majority.
  const std::set<size_t>& voters() const { return voters_.at(serving_); }
  EtcdSeats seats() const { return SeatsOf(members_, cluster_.etcd().record().successions()); }

  void SwitchOn(size_t machine);
  void CutPower(size_t machine);
  // From the other machines and the workers.
  void Isolate(size_t machine);
  void Reconnect(size_t machine);
  // Its replicas answer nothing until then, as while they load a large model.
  void DelayReplicas(size_t machine, Duration delay);

  DiskImage CopyDisk(size_t machine);
  // While it is off.
  void ReplaceDisk(size_t machine, const DiskImage& image);

  // The operator's. A machine runs the servers of its own copy.
  CoordinatorConfig& job_file() { return job_file_; }
  // Its coordinator reads it at its next start.
  void HandOut(size_t machine, const CoordinatorConfig& job_file);
  // What `paceline go-on` does.
  void GoOnWithout(size_t machine);

 private:
  struct Machine {
    CoordinatorProcess* coordinator = nullptr;
    std::vector<ReplicaProcess*> replicas;  // Of all layouts.
    MemberData etcd;
    std::optional<EtcdWarden> warden;  // While it is on.
    bool isolated = false;
    bool in_majority = false;

    std::vector<Process*> Processes() const;
    bool Answers() const { return warden && !isolated; }
    uint64_t founding() const { return warden ? warden->standing().founding : 0; }
  };

  void StartServers(size_t machine);
  void KeepTending(size_t machine);
  void Tend(size_t machine);
  bool TakeSeat(size_t machine);
  void TakeVote(size_t machine);
  void Stop(size_t machine);
  void CutLinksOf(size_t machine);
  void Replicate();
  void Elect();
  void Drain();

  Cluster& cluster_;
  World& world_;
  std::vector<Machine> machines_;
  std::vector<EtcdCandidate> members_;
  CoordinatorConfig job_file_;
  std::map<uint64_t, std::set<size_t>> voters_;  // By founding.
  uint64_t serving_ = 0;                         // The founding that last had a majority.
  uint64_t writes_ = 0;
  uint64_t tickets_ = 0;
  bool draining_ = false;
};

}  // namespace paceline::sim

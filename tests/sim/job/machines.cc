#include "sim/job/machines.h"

#include <algorithm>

#include "core/base/host_name.h"

namespace paceline::sim {

std::vector<Process*> Machines::Machine::Processes() const {
  std::vector<Process*> processes(replicas.begin(), replicas.end());
  processes.push_back(coordinator);
  return processes;
}

Machines::Machines(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world()),
      machines_(kCount + cluster.plan().spare_machines),
      members_(cluster.coordinators().front().config().etcd_members),
      job_file_(cluster.coordinators().front().config()) {
  members_.resize(count());
  const uint32_t shards = cluster.plan().shards;
  for (size_t i = 0; i < count(); ++i) {
    machines_[i].coordinator = &cluster.coordinators().at(i);
    for (uint32_t shard = 0; shard < shards; ++shard) {
      machines_[i].replicas.push_back(i < kCount ? &cluster.replica(shard, (i + shard) % kCount)
                                                 : &cluster.replicas().at(i * shards + shard));
    }
    machines_[i].etcd.carried = {cluster.etcd().value()};
    SwitchOn(i);
    KeepTending(i);
  }
  cluster.etcd().set_filter([this](const Process& caller, const auto&) {
    const bool served = !draining_ && std::ranges::any_of(machines_, &Machine::in_majority) &&
                        !std::ranges::find(machines_, &caller, &Machine::coordinator)->isolated;
    return served ? Etcd::Fate::kAnswered : Etcd::Fate::kLost;
  });
}

// ---- Faults

void Machines::SwitchOn(size_t machine) {
  Machine& own = machines_[machine];
  if (own.warden) return;
  own.warden.emplace(machine, members_);
  StartServers(machine);
  own.coordinator->Start();
}

void Machines::StartServers(size_t machine) {
  const CoordinatorConfig& file = machines_[machine].coordinator->config();
  for (ReplicaProcess* replica : machines_[machine].replicas) {
    const bool is_next =
        file.next_layout.number() != 0 && replica->layout() == file.next_layout.number();
    replica->layout() == file.layout || is_next ? replica->Start() : replica->Kill();
  }
}

void Machines::HandOut(size_t machine, const CoordinatorConfig& job_file) {
  Machine& own = machines_[machine];
  CoordinatorConfig& file = own.coordinator->config() = job_file;
  file.name = own.coordinator->name();
  for (ReplicaProcess& replica : cluster_.replicas()) {
    if (HostOf(replica.node().address()) == fmt::format("host{}", machine) &&
        std::ranges::count(own.replicas, &replica) == 0)
      own.replicas.push_back(&replica);
  }
  if (own.warden) StartServers(machine);
}

void Machines::CutPower(size_t machine) {
  Drain();
  Machine& own = machines_[machine];
  own.warden.reset();
  for (Process* process : own.Processes()) process->CutPower();
  Elect();
}

void Machines::Isolate(size_t machine) {
  Drain();
  machines_[machine].isolated = true;
  CutLinksOf(machine);
  Elect();
}

void Machines::Reconnect(size_t machine) {
  machines_[machine].isolated = false;
  cluster_.network().MendAll();
  for (size_t other = 0; other < count(); ++other) {
    if (machines_[other].isolated) CutLinksOf(other);
  }
  Elect();
}

void Machines::CutLinksOf(size_t machine) {
  const std::vector<Process*> inside = machines_[machine].Processes();
  std::vector<Process*> others = cluster_.Servers();
  for (Worker& worker : cluster_.workers()) others.push_back(&worker);
  for (const Process* other : others) {
    if (std::ranges::count(inside, other) > 0) continue;
    for (const Process* own : inside) {
      cluster_.network().Cut(*own, *other);
      cluster_.network().Cut(*other, *own);
    }
  }
}

void Machines::DelayReplicas(size_t machine, Duration delay) {
  for (ReplicaProcess* replica : machines_[machine].replicas) {
    replica->Pause();
    world_.After(delay, [replica] { replica->Resume(); });
  }
}

Machines::DiskImage Machines::CopyDisk(size_t machine) {
  Replicate();
  DiskImage image{machines_[machine].etcd};
  for (ReplicaProcess* replica : machines_[machine].replicas)
    image.replicas.push_back(replica->disk().contents());
  return image;
}

void Machines::ReplaceDisk(size_t machine, const DiskImage& image) {
  Machine& own = machines_[machine];
  own.etcd = image.etcd;
  for (size_t i = 0; i < own.replicas.size(); ++i) {
    own.replicas[i]->disk().contents() =
        i < image.replicas.size() ? image.replicas[i] : SimulatedDisk::Contents();
  }
}

void Machines::GoOnWithout(size_t machine) {
  constexpr uint64_t kLeap = 4096;
  pb::GoOn consent;
  consent.set_generation(cluster_.etcd().record().generation() + kLeap);
  for (const Process* process : machines_[machine].Processes())
    consent.add_without(process->name());
  consent.add_without(members_[machine].node.name());
  for (Machine& other : machines_) {
    if (other.Answers()) other.warden->GoOn(Time() + world_.now());
  }
  const Version before = cluster_.history().latest();
  for (int tries = 0; tries < 100 && cluster_.history().latest() == before; ++tries) {
    for (Machine& other : machines_) other.coordinator->GoOn(consent);
    world_.RunFor(100ms);
  }
}

// ---- What a host does

void Machines::KeepTending(size_t machine) {
  world_.After(world_.random().Between(10ms, 500ms), [this, machine] {
    if (machines_[machine].warden) Tend(machine);
    KeepTending(machine);
  });
}

void Machines::Tend(size_t machine) {
  Machine& own = machines_[machine];
  EtcdWarden& warden = own.warden.value();
  const Time now = Time() + world_.now();
  Replicate();
  if (own.founding() != 0) TakeVote(machine);
  if (own.founding() != 0)
    warden.OnHealth(
        own.in_majority ? std::optional(RecordFloor{own.etcd.logged.record}) : std::nullopt, now);
  if (warden.ShouldOffer(now)) warden.Offer(++tickets_, own.etcd.Floor());

  std::vector<std::optional<EtcdStanding>> survey(count());
  for (size_t i = 0; i < count(); ++i) {
    if (!warden.seats().empty() && warden.seats()[i] == EtcdSeat::kRetired) continue;
    if (own.Answers() && machines_[i].Answers()) survey[i] = machines_[i].warden->standing();
  }
  const EtcdDecision decision = warden.Decide(survey, now);
  if (decision.action == EtcdDecision::kWait) return;
  if (decision.action == EtcdDecision::kStandAside) {
    if (own.founding() != 0) Stop(machine);
    return;
  }
  RecordFloor floor;
  if (decision.action == EtcdDecision::kJoin) {
    if (!TakeSeat(machine)) return;
    world_.Count("etcd member added afresh");
    floor = {cluster_.etcd().value()};
  } else {
    const std::optional<RecordFloor> own_floor = warden.FloorOfFounder(decision, own.etcd.Floor());
    if (!own_floor) return Stop(machine);
    floor = *own_floor;
    for (size_t i = 0; i < count(); ++i) {
      if (warden.seats()[i] == EtcdSeat::kSeated) voters_[decision.founding].insert(i);
    }
  }
  world_.Trace(own.coordinator->name(), "starts etcd, of founding {}", decision.founding);
  own.etcd = {floor};
  warden.OnEnded();
  warden.OnCleared(floor);
  warden.OnStarted(decision, ++tickets_, now);
  own.in_majority = false;
  Elect();
}

bool Machines::TakeSeat(size_t machine) {
  if (std::ranges::none_of(machines_, &Machine::in_majority)) return false;  // Nobody can add it.
  const EtcdSeats now = seats();
  if (now[machine] != EtcdSeat::kSeated) return false;
  std::erase_if(voters_[serving_], [&](size_t voter) { return now[voter] == EtcdSeat::kRetired; });
  return true;
}

void Machines::TakeVote(size_t machine) {
  const Machine& own = machines_[machine];
  if (own.founding() != serving_ || !own.Answers() || voters().contains(machine)) return;
  if (!TakeSeat(machine)) return;
  world_.Count("etcd's learner promoted");
  voters_[serving_].insert(machine);
  Elect();
}

void Machines::Stop(size_t machine) {
  machines_[machine].warden->OnEnded();
  Elect();
}

// ---- Raft

// A request that is under way must not land on a majority that has gone.
void Machines::Drain() {
  draining_ = true;
  world_.RunFor(4ms);
  draining_ = false;
}

void Machines::Replicate() {
  const RecordFloor last{
      .record = cluster_.etcd().value(), .cluster = serving_, .place = {1, ++writes_}};
  for (Machine& machine : machines_) {
    if (machine.in_majority) machine.etcd.logged = last;
  }
}

void Machines::Elect() {
  Replicate();
  uint64_t led = 0;
  for (size_t i = 0; i < count(); ++i) {
    Machine& machine = machines_[i];
    const std::set<size_t>& all = voters_[machine.founding()];
    const auto votes = [&](size_t voter) {
      return machines_[voter].founding() == machine.founding() && machines_[voter].Answers();
    };
    const size_t present = std::ranges::count_if(all, votes);
    machine.in_majority = all.contains(i) && machine.Answers() && 2 * present > all.size();
    cluster_.etcd().set_votes(i, machine.in_majority);
    if (machine.in_majority) {
      Require(led == 0 || led == machine.founding(), "two clusters of etcd have a majority");
      led = machine.founding();
    }
    if (!machine.in_majority || std::exchange(serving_, machine.founding()) == machine.founding())
      continue;
    world_.Count("etcd founded");
    cluster_.etcd().Restore(RaiseTo(machine.etcd.carried, {}, serving_).value().record);
  }
  Replicate();
}

}  // namespace paceline::sim

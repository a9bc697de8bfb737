#include "sim/search/faults.h"

#include <algorithm>
#include <ranges>

#include "sim/job/zone_cut.h"

namespace paceline::sim {

Bandwidth RandomBandwidth(Random& random) {
  return {.bytes_per_second = random.OneOf<uint64_t>({2000, 10'000, 50'000}),
          .queue = random.OneOf<Duration>({10ms, 50ms})};
}

Faults::Faults(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      longest_(random_.OneOf<Duration>({1s, 4s, 8s})),
      spares_workers_(random_.OneIn(5)) {
  const bool disks_forget = cluster.plan().replicas > 1 && !random_.OneIn(3);
  const auto forgetting = disks_forget ? &Faults::DamageDisk : &Faults::RollBackEtcd;
  const auto draw_from = [&](std::initializer_list<void (Faults::*)()> kinds) {
    for (const auto kind : kinds) {
      kinds_.insert(kinds_.end(), random_.OneOf<size_t>({0, 0, 1, 3}), kind);
    }
  };
  draw_from({&Faults::CrashServer, &Faults::CrashServer, &Faults::CrashEverything,
             &Faults::PauseProcess, &Faults::TearWrite, &Faults::SlowLane, &Faults::TimeOutEtcd,
             &Faults::CutOffEtcd, &Faults::StutterServer, &Faults::SlowEtcdDisk, forgetting,
             forgetting});
  if (!spares_workers_) {
    draw_from({&Faults::CutLink, &Faults::IsolateProcess, &Faults::SplitNetwork,
               &Faults::CutWorkersFromServer, &Faults::BreakConnections, &Faults::ChangeWeather,
               &Faults::NarrowLinks, &Faults::LoseOneKindOfMessage, &Faults::HarmWorker,
               &Faults::HarmWorker, &Faults::SwitchBehindALaggardsBack, &Faults::CutZone,
               &Faults::FlapServer, &Faults::NarrowOneLink});
  }
  if (disks_forget && random_.OneIn(2)) draw_from({&Faults::PutBackEtcd, &Faults::PutBackEtcd});
  if (kinds_.empty()) kinds_.push_back(&Faults::CrashServer);
}

void Faults::InjectOne() { (this->*random_.Among(kinds_))(); }

void Faults::Later(std::function<void()> undo) {
  world_.After(random_.Skewed(longest_), [this, undo = std::move(undo)] {
    if (!healed_) undo();
  });
}

void Faults::Alternate(const std::function<void(bool)>& set_harm, Duration harmed, Duration well,
                       Duration end) {
  if (healed_ || world_.now() >= end) return;
  set_harm(true);
  world_.After(harmed, [this, set_harm] {
    if (!healed_) set_harm(false);
  });
  world_.After(harmed + well, [=, this] { Alternate(set_harm, harmed, well, end); });
}

// ---- Processes

uint32_t Faults::AnyShard() { return random_.Below(cluster_.shards()); }

ReplicaProcess& Faults::AnyReplica() {
  if (random_.OneIn(3)) return cluster_.Primary(AnyShard());
  return random_.Among(cluster_.replicas());
}

Process& Faults::AnyServer() {
  if (!random_.OneIn(3)) return AnyReplica();
  return random_.OneIn(4) ? random_.Among(cluster_.coordinators()) : cluster_.ActiveCoordinator();
}

Process& Faults::AnyProcess() {
  return !spares_workers_ && random_.OneIn(4) ? random_.Among(cluster_.workers()) : AnyServer();
}

std::vector<Process*> Faults::Everyone() {
  std::vector<Process*> everyone = cluster_.Servers();
  for (Worker* worker : cluster_.RunningWorkers()) everyone.push_back(worker);
  return everyone;
}

void Faults::Stop(Process& process) { random_.OneIn(2) ? process.Kill() : process.CutPower(); }

void Faults::CrashServer() {
  Process& server = AnyServer();
  Stop(server);
  Later([&server] { server.Start(); });
}

void Faults::CrashEverything() {
  world_.Count("power cut of every server");
  for (Process* server : cluster_.Servers()) {
    server->CutPower();
    Later([server] { server->Start(); });
  }
  if (spares_workers_ || random_.OneIn(2)) return;
  for (Worker* worker : cluster_.RunningWorkers()) {
    worker->CutPower();
    Later([this, worker] { cluster_.StartWorker(worker->worker_name(), worker->habits()); });
  }
}

void Faults::PauseProcess() {
  Process& process = AnyProcess();
  process.Pause();
  Later([&process] { process.Resume(); });
}

void Faults::StutterServer() {
  Process& server = AnyServer();
  const auto slice = random_.OneOf<Duration>({10ms, 50ms, 200ms});
  Alternate([&server](bool pause) { pause ? server.Pause() : server.Resume(); }, 3 * slice, slice,
            world_.now() + longest_);
}

void Faults::HarmWorker() {
  std::vector<Worker*> running = cluster_.RunningWorkers();
  if (running.empty()) return;
  Worker& worker = *random_.Among(running);
  const auto restart = [this, &worker] {
    cluster_.StartWorker(worker.worker_name(), RandomHabits(cluster_.plan(), random_));
  };
  switch (random_.Below(6)) {
    case 0:
      return Stop(worker);
    case 1:
      Stop(worker);
      return Later(restart);
    case 2:
      return restart();
    case 3:
      worker.HangFrom(0);
      return Later([&worker] { worker.HangFrom(Worker::kNever); });
    case 4:
      worker.Pause();
      return Later([&worker] { worker.Resume(); });
    default:
      worker.habits().step_time = cluster_.plan().habits.step_time * random_.OneOf({1, 3});
  }
}

// The laggard may then skip past the first lockstep clock, which chance alone hardly ever brings.
void Faults::SwitchBehindALaggardsBack() {
  std::vector<Worker*> running = cluster_.RunningWorkers();
  if (running.empty()) return;
  Worker& worker = *random_.Among(running);
  worker.HangFrom(0);
  Later([this, &worker] {
    const Process& coordinator = cluster_.ActiveCoordinator();
    cluster_.network().Cut(coordinator, worker);
    cluster_.admin().SetMode(kLockstep);
    worker.HangFrom(Worker::kNever);
    Later([this, &coordinator, &worker] { cluster_.network().Mend(coordinator, worker); });
  });
}

// ---- The network

void Faults::CutForAWhile(const std::vector<Process*>& from, const std::vector<Process*>& to) {
  const bool one_way = random_.OneIn(2);
  const auto each_link = [=, &network = cluster_.network()](auto change) {
    for (const Process* a : from) {
      for (const Process* b : to) {
        (network.*change)(*a, *b);
        if (!one_way) (network.*change)(*b, *a);
      }
    }
  };
  each_link(&Network::Cut);
  Later([each_link] { each_link(&Network::Mend); });
}

void Faults::CutLink() {
  Process& from = AnyProcess();
  CutForAWhile({&from}, {&AnyProcess()});
}

void Faults::IsolateProcess() {
  const std::vector<Process*> alone = {&AnyProcess()};
  const std::vector<Process*> others = Everyone();
  random_.OneIn(2) ? CutForAWhile(alone, others) : CutForAWhile(others, alone);
}

void Faults::FlapServer() {
  const std::vector<Process*> others = Everyone();
  const auto set_cut = [others, &server = AnyServer(), &network = cluster_.network()](bool cut) {
    for (const Process* other : others)
      cut ? network.CutLink(server, *other) : network.MendLink(server, *other);
  };
  const auto up = random_.OneOf<Duration>({100ms, 500ms});
  Alternate(set_cut, 4 * up, up, world_.now() + longest_);
}

void Faults::SplitNetwork() {
  std::array<std::vector<Process*>, 2> sides;
  for (Process* server : cluster_.Servers()) random_.Among(sides).push_back(server);
  for (Worker* worker : cluster_.RunningWorkers()) random_.Among(sides).push_back(worker);
  CutForAWhile(sides[0], sides[1]);
}

void Faults::CutZone() { Later(ZoneCut::Draw(cluster_.plan(), random_).Make(cluster_)); }

void Faults::CutWorkersFromServer() {
  const std::vector<Worker*> workers = cluster_.RunningWorkers();
  CutForAWhile({workers.begin(), workers.end()}, {&AnyServer()});
}

void Faults::BreakConnections() { cluster_.network().DisconnectAllFrom(AnyProcess()); }

void Faults::ChangeWeather() {
  const auto percent = [&] { return random_.OneOf<uint64_t>({0, 2, 10, 30}); };
  cluster_.network().set_weather({.latency = random_.OneOf<Duration>({500us, 5ms, 30ms}),
                                  .lost_percent = percent(),
                                  .repeated_percent = percent(),
                                  .late_percent = percent(),
                                  .lateness = longest_});
}

void Faults::NarrowLinks() {
  Bandwidth bandwidth = RandomBandwidth(random_);
  bandwidth.loss_percent = random_.OneOf<uint64_t>({0, 2, 10});
  cluster_.network().set_bandwidth(bandwidth);
  Later([this] { cluster_.network().set_bandwidth({}); });
}

void Faults::NarrowOneLink() {
  const Process& server = AnyServer();
  cluster_.network().set_bandwidth(server, RandomBandwidth(random_));
  Later([this, &server] { cluster_.network().ResetBandwidth(server); });
}

// Holds the protocol at one of its stages, while other faults strike.
void Faults::LoseOneKindOfMessage() {
  auto kind = static_cast<pb::Envelope::BodyCase>(
      random_.Between(pb::Envelope::kClientBeat, pb::Envelope::kImagePiece));
  if (cluster_.plan().in_waves && random_.OneIn(3)) kind = pb::Envelope::kPreview;
  const Process* only = random_.OneIn(2) ? &AnyServer() : nullptr;
  const auto verdict = random_.OneOf({Network::Verdict::kDrop, Network::Verdict::kHold});
  std::optional<bool> spares_rests;  // If set, only one part of each step is struck.
  if (cluster_.plan().in_waves && random_.OneIn(4)) {
    kind = pb::Envelope::kStage;
    spares_rests = random_.OneIn(2);
  }
  Network& network = cluster_.network();
  network.set_filter([=](const Process& from, const Process& to, const Message& message) {
    if (message.envelope.stage().is_rest() == spares_rests) return Network::Verdict::kPass;
    const bool involved = only == nullptr || only == &from || only == &to;
    return involved && message.envelope.body_case() == kind ? verdict : Network::Verdict::kPass;
  });
  Later([&network] { network.set_filter(nullptr); });
  Later([&network] { network.ReleaseHeld(); });
}

// ---- Disks

void Faults::TearWrite() {
  ReplicaProcess& replica = AnyReplica();
  replica.disk().set_tear_next_write(true);
  Later([&replica] { replica.Start(); });
}

void Faults::SlowLane() {
  ReplicaProcess& replica = AnyReplica();
  replica.set_slowness(
      random_.OneOf({Lane::kSum, Lane::kLog, Lane::kApply, Lane::kRead, Lane::kSnapshot}), 2s);
  Later([&replica] { replica.ResetSlowness(); });
}

bool Faults::Recovered(const Amnesia& amnesia) const {
  if (amnesia.replica == nullptr) return true;
  if (!amnesia.replica->running()) return false;
  const pb::ReplicaBeat report = amnesia.replica->Report();
  return report.caught_up() && report.applied_version() >= amnesia.until;
}

void Faults::DamageDisk() {
  ReplicaProcess& replica = AnyReplica();
  const std::optional<uint32_t> shard = cluster_.server_oracle().ShardOf(replica.peer());
  if (!shard) return;
  Amnesia& amnesia = amnesia_[{replica.layout(), *shard}];
  auto& disk = replica.disk().contents();
  auto& old_disk = old_disks_[&replica];
  if (random_.OneIn(4) || (amnesia.replica != &replica && !Recovered(amnesia))) {
    old_disk = disk;
    return;
  }
  Stop(replica);
  amnesia = {&replica, cluster_.server_oracle().highest_sealed()};
  const auto is_committed = [&history = cluster_.history()](const Round& round) {
    return round.version() <= history.latest() && history.at(round.version()).round == round.id();
  };
  switch (random_.Below(4)) {
    case 0:
      world_.Count("empty disk");
      disk = {};
      break;
    case 1:
      world_.Count("old disk");
      disk = old_disk;
      replica.NoteForgetting(is_committed);
      break;
    case 2:
      world_.Count("log damaged");
      disk.log.resize(random_.Below(disk.log.size() + 1));
      replica.NoteForgetting(is_committed);
      break;
    default:
      disk.snapshot_damaged = true;
  }
  Later([&replica] { replica.Start(); });
}

// ---- etcd

void Faults::TimeOutEtcd() {
  cluster_.etcd().set_timeout_percent(random_.OneOf<uint64_t>({10, 50, 100}));
  Later([this] { cluster_.etcd().set_timeout_percent(0); });
}

// It lasts until Heal.
void Faults::SlowEtcdDisk() {
  cluster_.etcd().set_sync_time(cluster_.etcd().leader(), random_.OneOf<Duration>({30ms, 150ms}));
}

void Faults::CutOffEtcd() {
  const Process& coordinator = cluster_.ActiveCoordinator();
  cluster_.etcd().CutOff(coordinator);
  Later([this, &coordinator] { cluster_.etcd().Reconnect(coordinator); });
}

void Faults::RollBackEtcd() {
  world_.Count("etcd rolled back");
  cluster_.etcd().RollBack(random_.OneOf<size_t>({1, 2, 5, 30, 100000}));
}

// An operator's etcd does not say that it was put back, but is away while that is done.
void Faults::PutBackEtcd() {
  if (cluster_.plan().own_etcd) {
    cluster_.etcd().set_down(true);
    world_.RunFor(timing::kLongestUnprovedGap + Etcd::kTimeout);
    cluster_.etcd().set_down(false);
  }
  RollBackEtcd();
  if (random_.OneIn(2)) DamageDisk();
  if (!std::ranges::all_of(std::views::values(amnesia_), std::bind_front(&Faults::Recovered, this)))
    world_.Count("old record beside a lost disk");
}

// ---- The end of the faults

void Faults::Heal() {
  world_.Trace("*", "the faults end");
  healed_ = true;
  Network& network = cluster_.network();
  network.MendAll();
  network.set_weather({});
  network.set_bandwidth({});
  network.set_filter(nullptr);
  network.ReleaseHeld();
  cluster_.etcd().set_timeout_percent(0);
  for (size_t member = 0; member < Etcd::kMembers; ++member)
    cluster_.etcd().set_sync_time(member, 0s);
  for (const Process& coordinator : cluster_.coordinators()) cluster_.etcd().Reconnect(coordinator);
  for (ReplicaProcess& replica : cluster_.replicas()) {
    replica.ResetSlowness();
    replica.disk().set_tear_next_write(false);
  }
  for (Process* server : cluster_.Servers()) {
    network.ResetBandwidth(*server);
    server->Start();
    server->Resume();
  }
  for (Worker* worker : cluster_.RunningWorkers()) {
    worker->Resume();
    worker->HangFrom(Worker::kNever);
  }
}

const Worker* Faults::CutOneLink() {
  const Process& server = AnyServer();
  const std::vector<Worker*> workers = cluster_.RunningWorkers();
  if (spares_workers_ || workers.empty() || random_.OneIn(2)) {
    if (const Process& other = AnyServer(); &other != &server)
      cluster_.network().CutLink(server, other);
    return nullptr;
  }
  const Worker* worker = random_.Among(workers);
  cluster_.network().CutLink(server, *worker);
  return worker;
}

std::vector<Process*> Faults::BreakMinority() {
  std::vector<Process*> lost;
  for (uint32_t shard = 0; shard < cluster_.shards(); ++shard) {
    const Amnesia& amnesia = amnesia_[{cluster_.server_oracle().layout(), shard}];
    if (cluster_.plan().replicas == 1 || random_.OneIn(4)) continue;
    // A replica that has forgotten is the shard's one failure already.
    lost.push_back(Recovered(amnesia) ? &cluster_.Backup(shard, random_.Below(2))
                                      : amnesia.replica);
  }
  if (cluster_.plan().coordinators > 1) lost.push_back(&random_.Among(cluster_.coordinators()));

  const std::vector<Process*> everyone = Everyone();
  for (Process* server : lost) {
    const uint64_t how = random_.Below(4);
    if (how == 0) Stop(*server);
    if (how == 1) server->Pause();
    if (how >= 2) world_.Trace(server->name(), "can no longer {}", how == 2 ? "send" : "receive");
    for (const Process* other : everyone) {
      if (how == 2) cluster_.network().Cut(*server, *other);
      if (how == 3) cluster_.network().Cut(*other, *server);
    }
  }
  GoOnIfRecordIsUnproved(lost);
  return lost;
}

// Only while the record is unproved may the job need the operator's word.
void Faults::GoOnIfRecordIsUnproved(const std::vector<Process*>& lost) {
  const Version latest = cluster_.history().latest();
  const Etcd& etcd = cluster_.etcd();
  if (etcd.life() != 0 && etcd.record().provenance().life() == etcd.life()) return;
  // The replicas that are left prove it too, unless one has only just been started.
  bool is_witnessed = latest > 0 && etcd.record().version() >= latest;
  for (uint32_t shard = 0; shard < cluster_.shards(); ++shard) {
    for (size_t slot = 0; slot < cluster_.plan().replicas; ++slot) {
      const ReplicaProcess& replica = cluster_.replica(shard, slot);
      if (!replica.IsWitness() && std::ranges::count(lost, &replica) == 0) is_witnessed = false;
    }
  }
  if (is_witnessed) return world_.Count("minority left broken with only witnesses for proof");
  pb::GoOn consent;
  consent.set_found(latest == 0);
  for (const Process* server : lost) consent.add_without(server->name());
  KeepSayingToGoOn(consent);
}

void Faults::KeepSayingToGoOn(const pb::GoOn& consent) {
  for (CoordinatorProcess& coordinator : cluster_.coordinators()) coordinator.GoOn(consent);
  world_.After(1s, [this, consent] { KeepSayingToGoOn(consent); });
}

}  // namespace paceline::sim

// What a commit pays for etcd, on three local members with the settings of `paceline up`.
#include <benchmark/benchmark.h>

#include <csignal>
#include <thread>

#include "admin/local_cluster/local_cluster.h"
#include "core/base/check.h"
#include "runtime/etcd/client.h"

namespace paceline {
namespace {

class EtcdRig {
 public:
  EtcdRig() {
    std::signal(SIGPIPE, SIG_IGN);
    for (const auto& member : cluster.job().etcd_members) cluster.Start(member.name);
    // The client stays with the first member, and at its shortest timeout, if nothing fails.
    EtcdClient probe(cluster.job().etcd);
    for (size_t i = 0; i < cluster.job().etcd_members.size(); ++i) {
      while (!probe.Health(i).has_leader) std::this_thread::sleep_for(10ms);
    }
    Commit();
  }

  // Repeats one swap until etcd answers, as a coordinator does.
  void Commit() {
    const std::string next = std::to_string(++count_);
    for (;;) {
      try {
        PACELINE_CHECK(etcd_.Swap("record", record_, next) == next);
        record_ = next;
        return;
      } catch (const Unavailable&) {
        continue;
      }
    }
  }

  const TempFolder folder;
  LocalCluster cluster = LocalCluster::Create(folder.path() / "job");

 private:
  EtcdClient etcd_{cluster.job().etcd};
  std::string record_;
  uint64_t count_ = 0;
};

void EtcdSwap(benchmark::State& state) {
  EtcdRig rig;
  for ([[maybe_unused]] auto iteration : state) rig.Commit();
}

// The first commit after a signal to the leader, or else to a follower that the client is using.
void EtcdFault(benchmark::State& state, int signal, bool to_leader) {
  for ([[maybe_unused]] auto iteration : state) {
    std::optional<EtcdRig> rig(std::in_place);
    while (!to_leader && rig->cluster.EtcdLeader() == "etcd0") rig.emplace();
    rig->cluster.Signal(to_leader ? rig->cluster.EtcdLeader().value() : "etcd0", signal);
    const Time start = Time::clock::now();
    rig->Commit();
    state.SetIterationTime(ToSeconds(Time::clock::now() - start));
  }
}

void FiveTimes(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(1)->Repetitions(5)->Unit(benchmark::kMillisecond);
}

BENCHMARK(EtcdSwap)->UseRealTime()->Iterations(500)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(EtcdFault, follower_paused, SIGSTOP, false)->Apply(FiveTimes);
BENCHMARK_CAPTURE(EtcdFault, leader_paused, SIGSTOP, true)->Apply(FiveTimes);
BENCHMARK_CAPTURE(EtcdFault, leader_killed, SIGKILL, true)->Apply(FiveTimes);

}  // namespace
}  // namespace paceline

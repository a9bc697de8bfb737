// One machine is much slower than the others, and then recovers.
#include <tuple>

#include "sim/story.h"

namespace paceline::sim {
namespace {

enum class Part : uint8_t { kLink, kCores, kDisk };

class SlowMachine : public Story {
 protected:
  SlowMachine() {
    plan_.shards = 3;
    plan_.slots_share_hosts = true;
    plan_.turn_free_bytes = 0;
    plan_.habits.step_time = 50ms;
  }

  // Machine i has slot i of every shard.
  void SetSpeed(size_t machine, Part part, int slowdown) {
    constexpr uint64_t kBytesPerSecond = 100'000;  // A slice takes 3 ms.
    for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
      ReplicaProcess& replica = job_->replica(shard, machine);
      if (part == Part::kLink) {
        if (shard > 0) job_->network().ShareMachine(replica, job_->replica(0, machine));
        job_->network().set_bandwidth(replica, {.bytes_per_second = kBytesPerSecond / slowdown});
      } else if (part == Part::kDisk) {
        replica.set_slowness(Lane::kLog, 20ms * slowdown);
      } else {
        for (const Lane lane : {Lane::kSum, Lane::kApply, Lane::kRead}) {
          replica.set_slowness(lane, 20ms * slowdown);
        }
      }
    }
  }

  uint64_t SavedIn(Duration time) {
    const uint64_t before = worker(0).saved();
    RunFor(time);
    return worker(0).saved() - before;
  }

  // From now on its processes run for a quarter of the time.
  void Stutter(size_t machine, int stretch = 1) {
    std::vector<Process*> processes = {&job_->coordinators()[machine]};
    for (uint32_t shard = 0; shard < plan_.shards; ++shard)
      processes.push_back(&job_->replica(shard, machine));
    std::ranges::for_each(processes, &Process::Pause);
    const Duration rest = stretch * world_.random().Between(80ms, 100ms);
    world_.After(rest, [processes] { std::ranges::for_each(processes, &Process::Resume); });
    world_.After(rest + stretch * 30ms, [=, this] { Stutter(machine, stretch); });
  }

  void ExpectWarning(const std::string& text) {
    EXPECT_THAT(job_->ActiveCoordinator().Status().warnings(),
                testing::ElementsAre(testing::HasSubstr(text)));
  }
};

TEST_F(SlowMachine, ThatStuttersLosesEveryRole) {
  Start(4);
  const size_t machine = job_->ActiveCoordinator().name().back() - 'a';
  const uint64_t usual = SavedIn(10s);
  Stutter(machine);
  RunFor(5s);
  EXPECT_GE(SavedIn(10s), usual * 85 / 100);
  RunFor(60s);
  EXPECT_EQ(world_.counted("primary changed"), 1);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
  EXPECT_NE(job_->etcd().leader(), machine);
  EXPECT_EQ(deaths(), 0);
  ExpectWarning(fmt::format("host{} is much slower than other servers: its processes", machine));
}

// After each stall a coordinator excuses all silence for as long again.
TEST_F(SlowMachine, ThatKeepsStallingDoesNotAwaitALostWorkerForGood) {
  Start(4);
  Stutter(job_->ActiveCoordinator().name().back() - 'a', 2);
  worker(3).CutPower();
  RunFor(30s);
  EXPECT_EQ(deaths(), 1);
  EXPECT_GT(SavedIn(5s), 0);
}

TEST_F(SlowMachine, ThatIsSlowOnlyToTakePushesInLosesItsPrimary) {
  Start(4);
  const Peer slow = job_->replica(0, 0).peer();
  ASSERT_EQ(job_->Primary(0).peer(), slow);
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    const bool is_slice = message.envelope.has_stage() && !message.payload.empty();
    return is_slice && to.peer() == slow ? Network::Verdict::kHold : Network::Verdict::kPass;
  });
  for (int turn = 0; turn < 30; ++turn) {
    RunFor(200ms);
    job_->network().ReleaseHeld();
  }
  EXPECT_NE(job_->Primary(0).peer(), slow);
  EXPECT_EQ(deaths(), 0);
  ExpectWarning("host0 is much slower than other servers: its link or cores are slow to move data");
}

TEST_F(SlowMachine, KeepsItsRolesIfAllStutter) {
  Start(4);
  for (size_t machine = 0; machine < plan_.replicas; ++machine) Stutter(machine);
  EXPECT_GT(SavedIn(600s), 0);
  EXPECT_EQ(world_.counted("primary changed"), 0);
  EXPECT_EQ(world_.counted("coordinator changed"), 0);
  EXPECT_EQ(world_.counted("etcd's lead moved"), 0);
}

TEST_F(SlowMachine, WithASlowDiskUnderEtcdLosesOnlyThatLead) {
  plan_.bound = kLockstep;
  Start(4);
  const uint64_t usual = SavedIn(10s);
  job_->etcd().set_sync_time(0, 150ms);
  RunFor(5s);
  EXPECT_GE(SavedIn(10s), usual * 85 / 100);
  EXPECT_EQ(world_.counted("etcd's lead moved"), 1);
  EXPECT_EQ(world_.counted("primary changed") + world_.counted("coordinator changed"), 0);
  ExpectWarning("host0 is much slower than other servers: its disk is slow");
}

class SlowServer : public SlowMachine,
                   public testing::WithParamInterface<std::tuple<Part, int, int64_t>> {};

TEST_P(SlowServer, CostsLittlePaceAfterFiveSeconds) {
  const auto [part, slowdown, bound] = GetParam();
  plan_.bound = bound;
  Start(4);
  for (size_t machine = 0; machine < plan_.replicas; ++machine) SetSpeed(machine, part, 1);
  const uint64_t usual = SavedIn(11s);
  SetSpeed(0, part, slowdown);
  RunFor(5s);
  for (int stretch = 0; stretch < 5; ++stretch) EXPECT_GE(SavedIn(11s), usual * 85 / 100);
  EXPECT_EQ(deaths(), 0);
  if (part == Part::kDisk) return;  // The other two make a majority.
  EXPECT_EQ(world_.counted("primary changed"), 1);
  ExpectWarning("host0 is much slower than");

  SetSpeed(0, part, 1);
  Await(
      "its primary's return", [&] { return &job_->Primary(0) == &job_->replica(0, 0); }, 60s);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Parts, SlowServer,
                         testing::Combine(testing::Values(Part::kLink, Part::kCores, Part::kDisk),
                                          testing::Values(10, 100), testing::Values(kLockstep, 3)));

}  // namespace
}  // namespace paceline::sim

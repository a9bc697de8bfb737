// One machine is much slower than the others, and then recovers.
#include <array>
#include <tuple>
#include <utility>

#include "sim/story.h"

namespace paceline::sim {
namespace {

enum class Part : uint8_t { kLink, kCores, kShareOfTime, kDisk };

class SlowServer : public Story,
                   public testing::WithParamInterface<std::tuple<Part, int, int64_t>> {
 protected:
  SlowServer() {
    plan_.shards = 3;
    plan_.slots_share_hosts = true;
    plan_.turn_free_bytes = 0;
    plan_.habits.step_time = 50ms;
  }

  // Machine i has coordinator i, and slot i of every shard.
  void SetSpeed(size_t machine, Part part, int slowdown) {
    constexpr uint64_t kBytesPerSecond = 100'000;  // A slice takes 3 ms.
    if (part == Part::kShareOfTime) {
      if (std::exchange(throttles_.at(machine), slowdown) <= 1 && slowdown > 1) Throttle(machine);
      return;
    }
    if (part == Part::kLink) {
      job_->network().ShareMachine(job_->coordinators()[machine], job_->replica(0, machine));
    }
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

  // As a CPU quota does, it stops every process for the rest of each period.
  void Throttle(size_t machine) {
    constexpr Duration kPeriod = 100ms;
    std::vector<Process*> processes{&job_->coordinators()[machine]};
    for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
      processes.push_back(&job_->replica(shard, machine));
    }
    for (Process* process : processes) process->Resume();
    if (throttles_[machine] == 1) return;
    world_.After(kPeriod / throttles_[machine], [processes] {
      for (Process* process : processes) process->Pause();
    });
    world_.After(kPeriod, [this, machine] { Throttle(machine); });
  }

  size_t HoldersMachine() { return job_->ActiveCoordinator().name().back() - 'a'; }

  uint64_t SavedIn(Duration time) {
    const uint64_t before = worker(0).saved();
    RunFor(time);
    return worker(0).saved() - before;
  }

  std::array<int, 3> throttles_{};  // By machine.
};

TEST_P(SlowServer, CostsLittlePaceAfterFiveSeconds) {
  const auto [part, slowdown, bound] = GetParam();
  plan_.bound = bound;
  Start(4);
  for (size_t machine = 0; machine < plan_.replicas; ++machine) SetSpeed(machine, part, 1);
  const uint64_t usual = SavedIn(11s);
  const size_t slow = HoldersMachine();
  SetSpeed(slow, part, slowdown);
  RunFor(5s);
  for (int stretch = 0; stretch < 5; ++stretch) EXPECT_GE(SavedIn(11s), usual * 85 / 100);
  EXPECT_EQ(deaths(), 0);
  if (part == Part::kDisk) return;  // The other two make a majority.
  EXPECT_EQ(world_.counted("primary changed"), 1);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
  EXPECT_THAT(
      job_->ActiveCoordinator().Status().warnings(),
      testing::Contains(testing::HasSubstr(fmt::format("on host{} is much slower than", slow))));

  SetSpeed(slow, part, 1);
  Await(
      "its primary's return", [&] { return &job_->Primary(slow) == &job_->replica(slow, slow); },
      60s);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Parts, SlowServer,
                         testing::Combine(testing::Values(Part::kLink, Part::kCores,
                                                          Part::kShareOfTime, Part::kDisk),
                                          testing::Values(10, 100), testing::Values(kLockstep, 3)));

using SlowServers = SlowServer;

TEST_F(SlowServers, DoNotPassTheCoordinatorsRoleBackAndForth) {
  plan_.replicas = 5;
  Start(4);
  const size_t sound = (HoldersMachine() + 1) % 3;
  job_->coordinators()[sound].Kill();
  for (const size_t step : {1, 2}) SetSpeed((sound + step) % 3, Part::kShareOfTime, 10);
  RunFor(20s);
  EXPECT_EQ(world_.counted("coordinator changed"), 0);
  job_->coordinators()[sound].Start();
  RunFor(10s);
  EXPECT_EQ(HoldersMachine(), sound);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
}

TEST_F(SlowServers, ThatAreOnlyBackupsCostTheCoordinatorItsRoleOnceItIsLateItself) {
  plan_.shards = 1;
  Start(4);
  while (HoldersMachine() == 0) {
    job_->ActiveCoordinator().Kill();
    RunFor(1s);
  }
  const size_t slow = HoldersMachine();
  job_->replica(0, slow).set_slowness(Lane::kApply, 2s);
  RunFor(15s);
  ASSERT_FALSE(job_->ActiveCoordinator().Status().warnings().empty());
  EXPECT_EQ(HoldersMachine(), slow);
  SetSpeed(slow, Part::kShareOfTime, 10);
  Await(
      "a takeover", [&] { return HoldersMachine() != slow; }, 3s);
}

TEST_F(SlowServers, AreNotThoseThatGetMoreOfTheLargePushes) {
  plan_.shards = 2;
  plan_.turn_free_bytes = 208;  // Between the two shards' slices.
  Start(4);
  job_->network().set_bandwidth({.bytes_per_second = 4000});
  RunFor(60s);
  ASSERT_GT(job_->Primary(1).Report().intakes(), 3 * job_->Primary(0).Report().intakes());
  EXPECT_EQ(world_.counted("primary changed"), 0);
}

}  // namespace
}  // namespace paceline::sim

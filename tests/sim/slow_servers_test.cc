// One machine is much slower than the others, and then recovers.
#include <tuple>

#include "sim/story.h"

namespace paceline::sim {
namespace {

enum class Part : uint8_t { kLink, kCores, kDisk };

class SlowServer : public Story,
                   public testing::WithParamInterface<std::tuple<Part, int, int64_t>> {
 protected:
  SlowServer() {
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
};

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
  EXPECT_THAT(job_->ActiveCoordinator().Status().warnings(),
              testing::Contains(testing::HasSubstr("on host0 is much slower than")));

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

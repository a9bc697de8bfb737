// Among many servers, one loses a seventh of its time in short stalls.
#include "core/protocol/coordinator/stutter_watch.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

class ManyServers : public Story {
 protected:
  ManyServers() {
    plan_.shards = 3;
    plan_.habits.step_time = 50ms;
  }

  void Stutter(Process& process) {
    if (!stutters_) return;
    process.Pause();
    world_.After(15ms, [&process] { process.Resume(); });
    world_.After(world_.random().Between(80ms, 120ms), [this, &process] { Stutter(process); });
  }

  bool stutters_ = true;
};

TEST_F(ManyServers, OneThatStuttersIsNoPrimaryUntilItIsWell) {
  Start(4);
  ReplicaProcess& home = job_->Primary(0);
  Stutter(home);
  Await(
      "another primary", [&] { return &job_->Primary(0) != &home; }, 6s);
  RunFor(30s);
  EXPECT_EQ(world_.counted("primary changed"), 1);
  EXPECT_THAT(job_->ActiveCoordinator().Status().warnings(),
              testing::ElementsAre(testing::HasSubstr("its processes are often woken late")));
  stutters_ = false;
  Await(
      "its return", [&] { return &job_->Primary(0) == &home; }, 30s);
  AwaitProgress();
  Observe();
  EXPECT_EQ(deaths(), 0);
}

TEST_F(ManyServers, KeepTheirRolesIfAllStutter) {
  Start(4);
  for (ReplicaProcess& replica : job_->replicas()) Stutter(replica);
  RunFor(30s);
  EXPECT_EQ(world_.counted("primary changed"), 0);
}

// For how many of 40 spans the first machine stutters, if it loses `share` of the first `spans`.
int SpansOfStutter(int machines, double share, int spans, double link_share = 0) {
  StutterWatch watch;
  int found = 0;
  for (int span = 0; span < 40; ++span) {
    for (int machine = 0; machine < machines; ++machine)
      watch.OnMachine(std::to_string(machine), machine == 0 && span < spans ? share : 0.01);
    watch.EndSpan(link_share);
    found += watch.Stutters("0") ? 1 : 0;
  }
  return found;
}

TEST(StutterWatch, JudgesOnlyManyMachinesWhoseLinksHaveRoom) {
  EXPECT_GT(SpansOfStutter(8, 0.1, 40), 35);
  EXPECT_EQ(SpansOfStutter(7, 0.1, 40), 0);
  EXPECT_EQ(SpansOfStutter(8, 0.1, 40, /*link_share=*/0.3), 0);
}

TEST(StutterWatch, ForgivesALongStallAndSlightLateness) {
  EXPECT_LT(SpansOfStutter(8, 1, 2), 6);
  EXPECT_EQ(SpansOfStutter(8, 0.04, 40), 0);
}

}  // namespace
}  // namespace paceline::sim

// A job's only coordinator stalls again and again.
#include "sim/story.h"

namespace paceline::sim {
namespace {

struct Rhythm {
  Duration stall;
  Duration run;
  bool own_etcd = false;  // A long stall then begins a generation.
};

class StallingCoordinator : public Story, public testing::WithParamInterface<Rhythm> {
 protected:
  StallingCoordinator() {
    plan_.coordinators = 1;
    plan_.own_etcd = GetParam().own_etcd;
  }

  void StallUntilItHasRun(Duration time) {
    Process& coordinator = job_->coordinators()[0];
    for (; time > 0s; time -= GetParam().run) {
      coordinator.Pause();
      RunFor(GetParam().stall);
      coordinator.Resume();
      RunFor(GetParam().run);
    }
  }
};

TEST_P(StallingCoordinator, GivesUpALostWorkerAndNoOther) {
  Start(4);
  StallUntilItHasRun(30s);
  EXPECT_EQ(deaths(), 0);
  worker(3).CutPower();
  StallUntilItHasRun(20s);
  EXPECT_EQ(deaths(), 1);
}

TEST_P(StallingCoordinator, StillWaitsForWorkersThatAreAllSilent) {
  Start(4);
  for (Worker& one : job_->workers()) one.Pause();
  StallUntilItHasRun(20s);
  for (Worker& one : job_->workers()) one.Resume();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);
}

INSTANTIATE_TEST_SUITE_P(Rhythms, StallingCoordinator,
                         testing::Values(Rhythm{300ms, 200ms}, Rhythm{1200ms, 800ms},
                                         Rhythm{3s, 2s}, Rhythm{3s, 2s, true}));

using StallingInOneGeneration = StallingCoordinator;

TEST_P(StallingInOneGeneration, GivesUpAStepThatHangs) {
  plan_.bound = kLockstep;
  Start(4);
  StallUntilItHasRun(30s);
  EXPECT_EQ(deaths(), 0);
  worker(3).StallFor(1h);
  StallUntilItHasRun(60s);
  EXPECT_EQ(deaths(), 1);
}

INSTANTIATE_TEST_SUITE_P(Rhythms, StallingInOneGeneration,
                         testing::Values(Rhythm{200ms, 1s}, Rhythm{1200ms, 800ms}, Rhythm{3s, 2s}));

}  // namespace
}  // namespace paceline::sim

// The trim deadline as a feedback loop: the fleet's steps set the pace, which trims the next steps.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "core/protocol/client/step_timer.h"
#include "sim/world/random.h"

namespace paceline::sim {
namespace {

constexpr int kMicroBatches = 10;

// The parameter says whether the workers are in a pass, where they know how much they left undone.
class TrimDeadline : public testing::TestWithParam<bool> {
 protected:
  struct Worker {
    Duration read = 0ms;
    Duration micro_batch = 10ms;
    StepTimer timer;
    int done = 0;
    Duration took{};
  };

  void RunClocks(int clocks) {
    for (int clock = 0; clock < clocks; ++clock) {
      std::vector<float> steps;
      for (Worker& worker : fleet_) {
        TakeStep(worker);
        steps.push_back(worker.timer.whole_step_seconds());
      }
      std::ranges::sort(steps);
      pace_ = steps[steps.size() / 2];
    }
  }

  void TakeStep(Worker& worker) {
    Time now;
    worker.timer.Begin(now, lockstep_);
    worker.timer.OnRead(now += worker.read);
    const Duration micro_batch = random_.Between(worker.micro_batch * (100 - noise_percent_) / 100,
                                                 worker.micro_batch * (100 + noise_percent_) / 100);
    worker.done = 0;
    do {
      now += micro_batch;
    } while (++worker.done < kMicroBatches && !worker.timer.OutOfTime(now, pace_));
    worker.took = worker.timer.End(now, GetParam() ? 1.0 * worker.done / kMicroBatches : 1);
  }

  bool NobodyTrims() const {
    return std::ranges::all_of(fleet_, [](const Worker& w) { return w.done == kMicroBatches; });
  }

  std::vector<Worker> fleet_{21};
  bool lockstep_ = false;
  int noise_percent_ = 0;
  float pace_ = 0;
  Random random_{1};
};

TEST_P(TrimDeadline, EndsALaggardsStepWithTheFleets) {
  fleet_[0].micro_batch = 30ms;
  RunClocks(2);
  EXPECT_EQ(fleet_[0].done, 3);
  EXPECT_LE(fleet_[0].took, fleet_[1].took);
  EXPECT_EQ(fleet_[1].done, kMicroBatches);
}

TEST_P(TrimDeadline, NeitherShrinksNorGrowsStepByStep) {
  for (int i = 0; i < 5; ++i) fleet_[i].micro_batch = 30ms;
  noise_percent_ = 30;
  for (int clock = 0; clock < 1000; ++clock) {
    RunClocks(1);
    ASSERT_GT(pace_, 0.08) << clock;
    ASSERT_LT(pace_, 0.14) << clock;
  }
}

TEST_P(TrimDeadline, FollowsAFleetThatSlowsDownAndRecovers) {
  RunClocks(2);
  for (Worker& worker : fleet_) worker.micro_batch = 30ms;
  RunClocks(1);
  EXPECT_FALSE(NobodyTrims());
  RunClocks(GetParam() ? 1 : 7);
  EXPECT_TRUE(NobodyTrims());
  EXPECT_FLOAT_EQ(pace_, 0.3);

  for (Worker& worker : fleet_) worker.micro_batch = 10ms;
  RunClocks(1);
  EXPECT_FLOAT_EQ(pace_, 0.1);
}

TEST_P(TrimDeadline, DoesNotTakeALongReadForSlowCompute) {
  for (Worker& worker : fleet_) worker.read = 200ms;
  for (int clock = 0; clock < 5; ++clock) {
    RunClocks(1);
    EXPECT_TRUE(NobodyTrims()) << clock;
  }
}

TEST_P(TrimDeadline, LeavesLessRoomInLockstep) {
  fleet_[0].micro_batch = 11ms;
  RunClocks(2);
  EXPECT_TRUE(NobodyTrims());
  lockstep_ = true;
  RunClocks(1);
  EXPECT_EQ(fleet_[0].done, kMicroBatches - 1);
  EXPECT_EQ(fleet_[1].done, kMicroBatches);
}

TEST(TrimInLockstep, GivesUpNoLongMicroBatchToSaveALittleTime) {
  const auto trims_after = [](Duration half_of_step) {
    StepTimer timer;
    timer.Begin(Time(), /*lockstep=*/true);
    return timer.OutOfTime(Time() + half_of_step, /*pace_seconds=*/1);
  };
  EXPECT_FALSE(trims_after(540ms));
  EXPECT_TRUE(trims_after(560ms));
}

TEST_P(TrimDeadline, HoldsAndFollowsTheFleetInLockstepToo) {
  lockstep_ = true;
  noise_percent_ = 30;
  for (int clock = 0; clock < 1000; ++clock) {
    RunClocks(1);
    ASSERT_GT(pace_, 0.08) << clock;
  }
  noise_percent_ = 0;
  for (Worker& worker : fleet_) worker.micro_batch = 30ms;
  RunClocks(10);
  EXPECT_TRUE(NobodyTrims());
}

INSTANTIATE_TEST_SUITE_P(InAPassOrNot, TrimDeadline, testing::Bool());

}  // namespace
}  // namespace paceline::sim

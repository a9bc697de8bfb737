// Under `mode auto` the coordinator moves the bound within the operator's range.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class AutoMode : public Story {
 protected:
  AutoMode() {
    plan_.bound = 2;
    plan_.widest_bound = 6;
    plan_.settings.set_window(8);
    plan_.habits = {.step_time = 50ms, .read_percent = 0};
  }

  int64_t bound() { return BoundAt(ledger().schedule(), ledger().minimum()).value(); }

  void MakeSyncsTake(Duration time) {
    for (size_t slot = 0; slot < plan_.replicas; ++slot) {
      job_->replica(0, slot).set_slowness(Lane::kLog, time);
    }
  }
};

TEST_F(AutoMode, WidensWhileCommitsAreSlowAndTightensAfterwards) {
  Start(4);
  MakeSyncsTake(300ms);
  Await("the widest bound", [&] { return bound() == 6; });
  MakeSyncsTake(0ms);
  Await(
      "a tighter one", [&] { return bound() <= 4; }, 30s);
  Observe();
}

// Such workers wait in their reads, and never at the gate.
TEST_F(AutoMode, WidensWhileTheBoundHoldsEarlyRowsBack) {
  plan_.bound = 4;
  plan_.habits.held_rows_share = 0;
  Start(4);
  RunFor(5s);
  ASSERT_EQ(bound(), 4);
  for (Worker& each : job_->workers()) each.habits().held_rows_share = 0.1;
  Await("the widest bound", [&] { return bound() == 6; });
  for (Worker& each : job_->workers()) each.habits().held_rows_share = 0;
  Await(
      "a tighter one", [&] { return bound() < 6; }, 30s);
}

TEST_F(AutoMode, AWiderBoundOpensTheGateAtOnce) {
  Start(4);
  MakeSyncsTake(300ms);
  Await("a wider bound", [&] { return ledger().schedule().rbegin()->bound() == 4; });
  EXPECT_EQ(bound(), 2);
  EXPECT_EQ(ledger().horizon(), ledger().minimum() + 4);
  AwaitProgress();
  Observe();
}

TEST_F(AutoMode, ACrowdBeginsUnderTheWidestBound) {
  plan_.shards = 1;
  Start(kCrowd);
  EXPECT_EQ(BoundAt(ledger().schedule(), plan_.bound + 1), 6);
  Await(
      "a tighter one", [&] { return bound() < 6; }, 30s);
}

TEST_F(AutoMode, OutlastsItsCoordinator) {
  plan_.widest_bound.reset();
  Start(4);
  job_->admin().SetMode({1, 2});
  Await("the range", [&] { return ledger().schedule().rbegin()->has_range(); });
  job_->admin().SetMode({3, 5});
  Await("the next range", [&] { return ledger().schedule().rbegin()->bound() == 3; });
  job_->ActiveCoordinator().Kill();
  MakeSyncsTake(300ms);
  Await(
      "the widest bound", [&] { return bound() == 5; }, 30s);
}

TEST_F(AutoMode, EndsWhenTheOperatorNamesABound) {
  Start(4);
  job_->admin().SetMode(2);
  Await("the change", [&] { return !ledger().schedule().rbegin()->has_range(); });
  MakeSyncsTake(300ms);
  RunFor(10s);
  EXPECT_EQ(bound(), 2);
}

}  // namespace
}  // namespace paceline::sim

// Workers that wait for each other at a barrier, or ask after each other.
#include <array>

#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

class Barrier : public WorkerStory {
 protected:
  // Both pause before one lockstep clock. The first stays at number 2, and the second pushes.
  Clock ClocksOfOneThatPushesFrom(uint64_t number) {
    plan_.bound = kLockstep;
    Start(2);
    const Clock clock = worker(0).begun() + 3;
    worker(0).Reach(2);
    worker(0).PauseFor(60s, clock);
    worker(1).Reach(number);
    worker(1).PauseFor(10ms, clock);
    RunFor(3s);
    return worker(1).begun() - clock;
  }
};

TEST_F(Barrier, ARankThatWaitsThereDoesNotHoldOneThatIsBehind) {
  EXPECT_GT(ClocksOfOneThatPushesFrom(1), 20);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Barrier, RanksThatHaveBothPassedItTakeTheNextClockTogether) {
  EXPECT_EQ(ClocksOfOneThatPushesFrom(2), 0);
}

TEST_F(Barrier, IsNamedInTheStatusOnlyWhileSomebodyWaitsThere) {
  Start(2);
  worker(0).Reach(2);
  worker(1).Reach(1);
  RunFor(1s);
  EXPECT_THAT(job_->ActiveCoordinator().Status().waiting_for(), Not(HasSubstr("barrier")));
  worker(0).WaitAt(2, 0, 1ms);
  RunFor(1s);
  EXPECT_THAT(job_->ActiveCoordinator().Status().waiting_for(), HasSubstr("w1 to reach barrier 2"));
}

// w0 and w1 run out of batches before w2, and are parked while they wait for it.
class BarrierAfterUnequalLoops : public WorkerStory {
 protected:
  // Each stays paused for its time once the barrier has opened.
  void ParkTwo(const std::array<Duration, 3>& times) {
    plan_.bound = kLockstep;
    Start(3);
    const Clock now = worker(0).begun();
    end_ = now + 20;
    worker(0).WaitAt(1, now + 3, times[0]);
    worker(1).WaitAt(1, now + 5, times[1]);
    worker(2).Reach(0);
    worker(2).WaitAt(1, end_, times[2]);
    Await("their parking", [&] { return parks() == 2; });
  }

  void ExpectNextClockToAwait(const Worker& late) {
    Await(
        "its next step", [&] { return late.begun() >= end_; }, 60s);
    EXPECT_EQ(late.begun(), end_);
    RunFor(3s);
    EXPECT_GT(late.begun(), end_ + 10);
  }

  Clock end_ = 0;
};

TEST_F(BarrierAfterUnequalLoops, AParkedRankIsAwaitedAgain) {
  ParkTwo({3s, 1ms, 1ms});
  ExpectNextClockToAwait(worker(0));
  EXPECT_EQ(deaths(), 0);
}

TEST_F(BarrierAfterUnequalLoops, ARankThatWasParkedAwaitsTheOthers) {
  ParkTwo({1ms, 1ms, 3s});
  ExpectNextClockToAwait(worker(2));
}

TEST_F(BarrierAfterUnequalLoops, OpensOnlyOnceAllHaveRejoinedThoughTheCoordinatorChanges) {
  ParkTwo({1ms, 1ms, 1ms});
  worker(0).Pause();
  RunFor(3s);
  job_->ActiveCoordinator().Kill();
  RunFor(3s);
  worker(0).Resume();
  ExpectNextClockToAwait(worker(0));
}

TEST_F(BarrierAfterUnequalLoops, OpensWithoutAParkedRankThatDies) {
  ParkTwo({1ms, 3s, 1ms});
  worker(0).CutPower();
  ExpectNextClockToAwait(worker(1));
}

TEST_F(BarrierAfterUnequalLoops, DoesNotCallBackARankThatPausesLater) {
  ParkTwo({1ms, 1ms, 1ms});
  ExpectNextClockToAwait(worker(0));
  worker(0).PauseFor(60s);
  RunFor(5s);
  EXPECT_EQ(parks(), 3);
}

class Sought : public WorkerStory {
 protected:
  bool IsConnected(const Worker& sought, Duration limit) {
    worker(0).Seek(sought.peer());
    Await(
        "the answer", [&] { return worker(0).found().has_value(); }, limit);
    return worker(0).found().value();
  }
};

TEST_F(Sought, IsConnectedThoughItIsParkedOrSilentForAWhile) {
  Start(2);
  worker(1).PauseFor(60s);
  Await("its parking", [&] { return parks() == 1; });
  EXPECT_TRUE(IsConnected(worker(1), 500ms));
  worker(1).Pause();
  job_->ActiveCoordinator().Kill();
  worker(0).Seek(worker(1).peer());
  RunFor(5s);
  EXPECT_EQ(worker(0).found(), std::nullopt);
  worker(1).Resume();
  RunFor(1s);
  EXPECT_EQ(worker(0).found(), true);
}

TEST_F(Sought, IsNotConnectedJustBecauseItWasHeardAMomentAgo) {
  Start(3);
  worker(1).CutPower();
  RunFor(10ms);
  EXPECT_FALSE(IsConnected(worker(1), 12s));
  worker(2).Kill();
  RunFor(10ms);
  EXPECT_FALSE(IsConnected(worker(2), 1s));
}

}  // namespace
}  // namespace paceline::sim

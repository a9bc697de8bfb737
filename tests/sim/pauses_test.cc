// Ranks in lockstep that pause together: twice, across a stop, and through a moment's silence.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class PausedRanks : public WorkerStory {
 protected:
  PausedRanks() { plan_.bound = kLockstep; }

  void ExpectEveryClockFromAll() {
    AwaitProgress();
    Quiesce();
    EXPECT_EQ(parks(), 0);
    for (const Worker& rank : job_->workers()) EXPECT_EQ(rank.saved(), ledger().minimum());
  }

  // w0 is declared dead in a long pause, and is then heard again. w1 comes to their barrier.
  Clock MeetAfterSilenceInPause() {
    Start(2);
    const Clock clock = worker(0).begun() + 3;
    for (const int rank : {0, 1}) worker(rank).Reach(0);
    worker(0).PauseFor(100s, clock);
    worker(1).PauseFor(10ms, clock);
    RunFor(1s);
    worker(1).WaitAt(1, clock + 5, 1ms);
    worker(0).Pause();
    Await("its death", [&] { return deaths() == 1; });
    worker(0).Resume();
    RunFor(40s);
    return clock + 5;
  }
};

TEST_F(PausedRanks, TakeTheClockTogetherThoughTheFirstPausesAgain) {
  Start(2);
  const Clock clock = worker(0).begun() + 3;
  worker(0).PauseFor(10s, clock);
  worker(1).PauseFor(2s, clock);
  RunFor(1s);
  for (const int rank : {0, 1}) worker(rank).PauseFor(10ms, clock + 1);
  RunFor(2s);
  job_->ActiveCoordinator().Kill();
  RunFor(10s);
  ExpectEveryClockFromAll();
}

TEST_F(PausedRanks, TakeTheClockTogetherThoughTheyClearAStopAfterTheirBarrier) {
  Start(2);
  for (const int rank : {0, 1}) worker(rank).Reach(0);
  const Clock clock = worker(0).begun() + 3;
  for (const int rank : {0, 1}) worker(rank).WaitAt(1, clock, 2s);
  RunFor(1s);
  worker(0).IdleFor(5s);
  RunFor(2s);
  worker(0).StopJob();
  RunFor(6s);
  EXPECT_EQ(worker(0).loops_stopped(), 1);
  ExpectEveryClockFromAll();
}

TEST_F(PausedRanks, HoldTheirBarrierThoughTheyWereSilentForAMoment) {
  const Clock end = MeetAfterSilenceInPause();
  EXPECT_EQ(worker(1).begun(), end - 1);
}

TEST_F(PausedRanks, DoNotHoldTheirBarrierOnceEvicted) {
  const Clock end = MeetAfterSilenceInPause();
  job_->admin().Evict("w0");
  Await(
      "the barrier to open", [&] { return worker(1).begun() >= end; }, 15s);
}

}  // namespace
}  // namespace paceline::sim

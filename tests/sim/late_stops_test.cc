// A worker asks for a stop after another has, or clears its own before that has taken effect.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class LateStop : public WorkerStory {
 protected:
  // How many of w1's loops have ended, if it asks for "first", and w0 later for `name`.
  int LoopsEndedBy(const std::string& name, Duration delay, bool has_heard = true) {
    plan_.bound = kAsync;
    Start(3);
    worker(0).PauseFor(30s);
    RunFor(3s);
    for (const Process& each : job_->coordinators()) {
      if (!has_heard) job_->network().CutLink(worker(0), each);
    }
    worker(1).StopJob("first");
    RunFor(delay);
    worker(0).StopJob(name);
    job_->network().MendAll();
    RunFor(3s);
    EXPECT_EQ(ledger().stops(), worker(1).loops_stopped());
    return worker(1).loops_stopped();
  }

  void ClearOwnStopWhileCutOff() {
    Await("a step", [&] { return worker(0).computing(); });
    job_->network().Cut(worker(0), job_->ActiveCoordinator());
    worker(0).StopJob("own");
    worker(0).ClearStop();
  }
};

TEST_F(LateStop, IsTheSameStopBeforeOthersTrainAgain) {
  EXPECT_EQ(LoopsEndedBy("first", Worker::kBetweenLoops / 2), 1);
}

TEST_F(LateStop, IsTheSameStopOnceOthersHaveTrainedAgain) {
  EXPECT_EQ(LoopsEndedBy("first", Worker::kBetweenLoops + 3s), 1);
}

TEST_F(LateStop, IsTheSameStopIfItsRankHasNotHeardOfTheFirst) {
  EXPECT_EQ(LoopsEndedBy("first", Worker::kBetweenLoops + 1s, /*has_heard=*/false), 1);
}

TEST_F(LateStop, IsANewStopUnderAnotherNameThoughItsRankHasNotHeardOfTheFirst) {
  EXPECT_EQ(LoopsEndedBy("second", Worker::kBetweenLoops / 2, /*has_heard=*/false), 2);
}

TEST_F(LateStop, CountsIfAStepOfItsOwnWorkerOvertakesIt) {
  plan_.bound = kAsync;
  Start(1);
  ClearOwnStopWhileCutOff();
  RunFor(300ms);
  job_->network().MendAll();
  RunFor(3s);
  EXPECT_EQ(ledger().stops(), 1);
  EXPECT_EQ(worker(0).loops_stopped(), 0);
}

TEST_F(LateStop, ThatWasClearedAheadHidesNoOtherStop) {
  plan_.bound = kAsync;
  Start(2);
  ClearOwnStopWhileCutOff();
  worker(1).StopJob("other");
  RunFor(300ms);
  job_->network().MendAll();
  RunFor(3s);
  EXPECT_EQ(ledger().stops(), 2);
  EXPECT_EQ(worker(0).loops_stopped(), 1);
}

// In lockstep, w1 has pushed a clock after a pause, and closes. w0 is paused or idle.
class HeldClose : public WorkerStory, public testing::WithParamInterface<bool> {
 protected:
  bool ClosesSoon(bool after_stop) {
    plan_.bound = kLockstep;
    Start(2);
    const Clock clock = worker(0).begun() + 3;
    GetParam() ? worker(0).PauseFor(8s, clock) : worker(0).IdleFor(8s, clock);
    worker(1).PauseFor(100ms, clock);
    RunFor(1s);
    if (after_stop) {
      worker(0).StopJob("phase");
      worker(0).ClearStop();
      RunFor(200ms);
      worker(1).ClearStop();
    }
    worker(1).Leave();
    RunFor(1s);
    EXPECT_EQ(deaths(), 0);
    return ledger().workers(0).state() == pb::WorkerRecord::LEFT ||
           ledger().workers(1).state() == pb::WorkerRecord::LEFT;
  }
};

TEST_P(HeldClose, EndsAfterAStopThatBothHaveCleared) { EXPECT_TRUE(ClosesSoon(true)); }

TEST_P(HeldClose, WaitsWithNoStopSinceTheOtherMayYetTakeThatClock) {
  EXPECT_FALSE(ClosesSoon(false));
}

INSTANTIATE_TEST_SUITE_P(PausedOrIdle, HeldClose, testing::Bool());

}  // namespace
}  // namespace paceline::sim

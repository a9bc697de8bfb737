// A worker asks for a stop while it is still under another's. History judges the answer.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class LateStop : public WorkerStory {
 protected:
  bool IsRefusedAfter(Duration delay) {
    Start(3);
    worker(0).IdleFor(30s);
    RunFor(3s);
    worker(1).StopJob();
    RunFor(delay);
    worker(0).StopJob();
    RunFor(3s);
    EXPECT_EQ(ledger().stops(), 1);
    EXPECT_EQ(worker(1).loops_stopped(), 1);
    return world_.counted("late stop refused") > 0;
  }
};

TEST_F(LateStop, IsTheSameStopUntilOthersTrainAgain) {
  EXPECT_FALSE(IsRefusedAfter(Worker::kBetweenLoops / 2));
}

TEST_F(LateStop, IsRefusedOnceOthersHaveTrainedAgain) {
  EXPECT_TRUE(IsRefusedAfter(Worker::kBetweenLoops + 3s));
}

TEST_F(LateStop, IsTheSameStopIfItsRankHasNotHeardOfTheFirst) {
  plan_.bound = kAsync;
  Start(3);
  worker(0).PauseFor(30s);
  RunFor(3s);
  for (const Process& each : job_->coordinators()) job_->network().CutLink(worker(0), each);
  worker(1).StopJob();
  RunFor(Worker::kBetweenLoops + 1s);
  worker(0).StopJob();
  job_->network().MendAll();
  RunFor(3s);
  EXPECT_EQ(world_.counted("late stop refused"), 0);
  EXPECT_EQ(ledger().stops(), 1);
}

TEST_F(LateStop, CountsIfAStepOfItsOwnWorkerOvertakesIt) {
  plan_.bound = kAsync;
  Start(1);
  Await("a step", [&] { return worker(0).computing(); });
  job_->network().Cut(worker(0), job_->ActiveCoordinator());
  worker(0).StopJob();
  worker(0).ClearStop();
  RunFor(300ms);
  job_->network().MendAll();
  RunFor(3s);
  EXPECT_EQ(ledger().stops(), 1);
  EXPECT_EQ(worker(0).loops_stopped(), 0);
}

}  // namespace
}  // namespace paceline::sim

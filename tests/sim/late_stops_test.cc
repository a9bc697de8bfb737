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

}  // namespace
}  // namespace paceline::sim

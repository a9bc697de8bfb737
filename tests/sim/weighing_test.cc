// Every example of ranks with their own data has one weight, whatever befalls the job.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class SlowRank : public WorkerStory, public testing::WithParamInterface<int64_t> {
 protected:
  static constexpr uint64_t kEpoch = 150;

  // The others finish their epoch and leave, while w0 is at a third of it.
  void LeaveItBehind() {
    plan_.bound = GetParam();
    plan_.habits.even_batches = true;
    Start(4);
    worker(0).habits().step_time = 150ms;
    Await(
        "the others' epoch", [&] { return worker(1).saved() >= kEpoch; }, 20s);
    for (size_t i = 1; i < 4; ++i) worker(i).Leave();
    RunFor(500ms);
  }

  void ExpectAQuarterToTheEnd(Worker& rank, uint64_t saved_before = 0) {
    ASSERT_LT(saved_before + rank.saved(), kEpoch - 20);
    while (saved_before + rank.saved() < kEpoch - 5) {
      const uint64_t saved = rank.saved();
      Await("its next step", [&] { return rank.saved() > saved; });
      ASSERT_EQ(rank.last_saved().fleet, 4) << "at step " << saved_before + saved;
    }
    Await("more steps than theirs", [&] { return saved_before + rank.saved() >= kEpoch + 20; });
    EXPECT_EQ(rank.last_saved().fleet, 1);
  }
};

TEST_P(SlowRank, KeepsItsWeightThroughARestart) {
  LeaveItBehind();
  worker(0).Kill();
  RunFor(30s);
  ExpectAQuarterToTheEnd(job_->StartWorker("w0", plan_.habits), worker(0).saved());
}

TEST_P(SlowRank, KeepsItThroughAFalseDeath) {
  LeaveItBehind();
  worker(0).Pause();
  Await(
      "its death", [&] { return deaths() > 0; }, 30s);
  worker(0).Resume();
  ExpectAQuarterToTheEnd(worker(0));
}

TEST_P(SlowRank, KeepsItThroughAChangeOfCoordinator) {
  LeaveItBehind();
  job_->ActiveCoordinator().Kill();
  ExpectAQuarterToTheEnd(worker(0));
}

TEST_P(SlowRank, IsAsOneThatDeclaresItsFleetToANewCoordinatorOnceAllHaveLeft) {
  LeaveItBehind();
  worker(0).Leave();
  RunFor(1s);
  job_->ActiveCoordinator().Kill();
  plan_.habits.declared_workers = 4;
  const Worker& late = job_->StartWorker("oak", plan_.habits);
  while (late.saved() < kEpoch + 20) {
    const uint64_t saved = late.saved();
    Await("its next step", [&] { return late.saved() > saved; });
    ASSERT_EQ(late.last_saved().fleet, 4) << "at step " << saved;
  }
}

INSTANTIATE_TEST_SUITE_P(OutsideLockstep, SlowRank, testing::Values(3, kAsync));

}  // namespace
}  // namespace paceline::sim

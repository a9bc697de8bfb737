// Workers that are healthy, and have something else to do than steps.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

using IdleWorker = WorkerStory;

TEST_F(IdleWorker, ThatHasNotBegunHoldsNobodyAndThenTrains) {
  Start(3);
  Worker& late = job_->StartWorker("late", plan_.habits);
  late.IdleFor(25s);
  RunFor(1s);
  EXPECT_EQ(StatusOf("late").state(), pb::WorkerRecord::PARKED);
  const uint64_t saved = worker(0).saved();
  RunFor(20s);
  EXPECT_GT(worker(0).saved() - saved, 350);
  Await("its steps", [&] { return late.saved() > 3; });
  EXPECT_EQ(deaths(), 0);
  Observe();
}

TEST_F(IdleWorker, BetweenStepsCostsTheOthersLittleAndLosesNothing) {
  Start(4);
  EXPECT_GT(PaceAfter([&] { worker(0).IdleFor(60s); }), 0.98);
  AwaitProgress();
  EXPECT_EQ(parks(), 1);
  EXPECT_EQ(deaths() + worker(0).dropped(), 0);
  Observe();
}

TEST_F(IdleWorker, IsNotParkedInAStepThatBeganWhileTheRequestWasOnItsWay) {
  Start(3);
  bool asked = false;
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    if (&to != &worker(0) || !message.envelope.view().fleet().park()) {
      return Network::Verdict::kPass;
    }
    asked = true;
    return worker(0).computing() ? Network::Verdict::kPass : Network::Verdict::kDrop;
  });
  worker(0).IdleFor(400ms);
  worker(0).StallFor(300ms);
  Await("the request", [&] { return asked; });
  // The coordinator does not hear that the step has begun, and so goes on asking.
  job_->network().Cut(worker(0), job_->ActiveCoordinator());
  Await("its step", [&] { return worker(0).computing(); });
  job_->network().Mend(worker(0), job_->ActiveCoordinator());
  AwaitProgress();
  EXPECT_EQ(worker(0).dropped(), 0);
}

TEST_F(IdleWorker, StillCountsTowardsMinWorkers) {
  plan_.settings.set_min_workers(2);
  job_.emplace(world_, plan_);
  job_->StartWorker("w0", plan_.habits).PauseFor(8s);
  RunFor(5s);
  EXPECT_FALSE(ledger().started());
  job_->StartWorker("w1", plan_.habits);
  Await(
      "the second's steps", [&] { return worker(1).saved() > 10; }, 2s);
}

TEST_F(IdleWorker, CanLeaveOrDieWhileParked) {
  Start(3);
  worker(0).IdleFor(100s);
  worker(1).IdleFor(100s);
  Await("both to park", [&] { return parks() == 2; });
  job_->ActiveCoordinator().Kill();
  worker(0).Leave();
  worker(1).CutPower();
  Await("the first to leave", [&] { return !worker(0).running(); });
  Await(
      "the second's death", [&] { return job_->history().ledger().parked().empty(); }, 15s);
  EXPECT_EQ(deaths(), 1);
}

TEST_F(IdleWorker, IsWaitedForInLockstepUnlessItPauses) {
  plan_.bound = kLockstep;
  Start(3);
  worker(0).IdleFor(5s);
  RunFor(4s);
  EXPECT_EQ(parks(), 0);
  EXPECT_LE(worker(1).begun(), worker(0).begun() + 1);
  AwaitProgress();

  worker(0).PauseFor(30s);
  RunFor(2s);
  EXPECT_GT(worker(1).begun(), worker(0).begun() + 10);
  RunFor(28s);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);
  Observe();
}

TEST_F(IdleWorker, RanksThatAllPauseInLockstepTakeEveryClockTogether) {
  plan_.bound = kLockstep;
  Start(3);
  worker(0).PauseFor(10ms, 20);
  worker(1).PauseFor(15s, 20);
  worker(2).PauseFor(40s, 20);
  RunFor(10s);
  job_->ActiveCoordinator().Kill();
  RunFor(35s);
  Quiesce();
  EXPECT_GT(ledger().minimum(), 30);
  for (const Worker& rank : job_->workers()) EXPECT_EQ(rank.saved(), ledger().minimum());
}

TEST_F(IdleWorker, AtTheEndOfAPassMovesNoClock) {
  plan_.pass_items = 100;
  plan_.settings.set_stuck_timeout(60);
  Start(4);
  for (Worker& each : job_->workers()) each.StallOnItem(99, 20s);
  RunFor(5s);
  const Version waiting_at = version();
  RunFor(10s);
  EXPECT_EQ(version(), waiting_at);
  for (Worker& each : job_->workers()) {
    Await("the end of the pass", [&] { return each.passes_done() == 1; });
  }
  EXPECT_EQ(deaths(), 0);
}

// A laggard skips to a clock that only the others' steps would open, and they have stopped.
TEST_F(IdleWorker, DoesNotHoldOneThatHasSkippedPastTheWindow) {
  plan_.bound = kAsync;
  plan_.settings.set_window(1);
  Start(3);
  worker(0).StallFor(500ms);
  Await("its stall", [&] { return worker(1).begun() > worker(0).begun() + 3; });
  const Clock idle_from = worker(1).begun() + 2;
  for (const int i : {1, 2}) worker(i).IdleFor(60s, idle_from);
  const uint64_t saved = worker(0).saved();
  Await(
      "its steps", [&] { return worker(0).saved() > saved + 5; }, 5s);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(IdleWorker, TakesOverTheLastItemsThoughItIsParked) {
  plan_.pass_items = 400;
  plan_.settings.set_stuck_timeout(60);
  plan_.bound = 1000;
  Start(2);
  worker(0).HangFrom(0);
  Await(
      "the other to run out",
      [&] { return job_->history().ItemsSaved("pass 0") > 380 && worker(1).pending() == 0; }, 20s);
  RunFor(1s);
  worker(1).PauseFor(1s);
  RunFor(2s);
  ASSERT_EQ(StatusOf("w1").state(), pb::WorkerRecord::PARKED);
  worker(0).Kill();
  Await(
      "the end of the pass", [&] { return worker(1).passes_done() == 1; }, 2s);
}

class Stop : public WorkerStory, public testing::WithParamInterface<int64_t> {};

TEST_P(Stop, EndsEachLoopOnceAndTheNextLoopTrains) {
  plan_.bound = GetParam();
  plan_.habits.wait_percent = 100;
  Start(3);
  worker(0).StopJob();
  worker(1).StopJob();
  RunFor(Worker::kBetweenLoops * 3 / 4);
  for (const Worker& each : job_->workers()) {
    EXPECT_EQ(each.loops_stopped(), 1);
    EXPECT_EQ(each.pending(), 0);
  }
  job_->StartWorker("later", plan_.habits);
  RunFor(3s);
  AwaitProgress();
  EXPECT_EQ(ledger().stops(), 1);
  EXPECT_EQ(worker(3).loops_stopped(), 0);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(EveryMode, Stop, testing::Values(kLockstep, 3, kAsync));

class LastRank : public WorkerStory, public testing::WithParamInterface<int64_t> {
 protected:
  LastRank() { plan_.habits.even_batches = true; }
};

TEST_P(LastRank, WeighsItsStepsAsTheOthersDidUntilItHasTakenAsMany) {
  plan_.bound = GetParam();
  Start(4);
  worker(0).habits().step_time = 150ms;
  Await(
      "the others' epoch", [&] { return worker(1).saved() >= 150; }, 20s);
  for (size_t i = 1; i < 4; ++i) worker(i).Leave();
  Await(
      "its own epoch", [&] { return worker(0).saved() >= 145; }, 20s);
  EXPECT_EQ(worker(0).last_saved().fleet, 4);
  Await("more steps than theirs", [&] { return worker(0).saved() >= 170; });
  EXPECT_LE(worker(0).last_saved().fleet, 1);
}

TEST_P(LastRank, CountsWhileItLoadsAndEndsInTheFleetThatItDeclares) {
  plan_.bound = GetParam();
  Start(1);
  RunFor(3s);
  Habits late = plan_.habits;
  late.declared_workers = 2;
  job_->StartWorker("w1", late).IdleFor(3s);
  RunFor(2s);
  EXPECT_EQ(worker(0).last_saved().fleet, 2);
  worker(0).Leave();
  const uint64_t epoch = worker(0).saved();
  Await("its own epoch", [&] { return worker(1).saved() >= epoch - 5; });
  EXPECT_EQ(worker(1).last_saved().fleet, 2);

  worker(1).Kill();
  Await(
      "its death", [&] { return deaths() > 0; }, 30s);
  Worker& stranger = job_->StartWorker("stranger", plan_.habits);
  Await("another script's steps", [&] { return stranger.saved() > 10; });
  EXPECT_LE(stranger.last_saved().fleet, 1);
}

INSTANTIATE_TEST_SUITE_P(OutsideLockstep, LastRank, testing::Values(3, kAsync));

}  // namespace
}  // namespace paceline::sim

// A worker that keeps stepping keeps saving, whatever the others' pace. See docs/promises.md.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;

constexpr uint64_t kPushesNothing = 100;  // As Habits::sparse_percent.

// Each seed draws a mode, a kind of loop, and a fleet of unlike paces, some of which only watch.
class UnlikePaces : public WorkerStory, public testing::WithParamInterface<int> {
 protected:
  void StartFleet() {
    plan_.bound = random_.OneOf<int64_t>({kLockstep, 1, 3, 8, kAsync});
    plan_.pass_items = random_.OneIn(3) ? 1'000'000 : 0;
    plan_.habits.catches_up = !random_.OneIn(4);
    plan_.habits.redoes = random_.OneIn(2);
    plan_.habits.trims = random_.OneIn(2);
    const auto workers = static_cast<uint32_t>(random_.Between(2, 6));
    plan_.settings.set_min_workers(workers);
    job_.emplace(world_, plan_);
    for (uint32_t i = 0; i < workers; ++i) {
      Habits habits = plan_.habits;
      if (i > 0 && random_.OneIn(3)) habits.sparse_percent = kPushesNothing;
      DrawPace(habits);
      job_->StartWorker(fmt::format("w{}", i), habits);
    }
  }

  // A watcher whose batch would come again is promised no pace of its own.
  void DrawPace(Habits& habits) {
    const bool is_redone =
        plan_.bound != kLockstep && habits.catches_up && (habits.redoes || plan_.pass_items > 0);
    habits.step_time = random_.OneOf<Duration>({50ms, 100ms, 100ms, 700ms, 1500ms, 3500ms, 14s});
    if (is_redone && habits.sparse_percent == kPushesNothing) habits.step_time = 100ms;
  }

  Worker& AnyWorker() { return worker(random_.Below(job_->workers().size())); }

  void AwaitSaved(uint64_t steps) {
    for (const Worker& each : job_->workers()) {
      const uint64_t goal = each.saved() + steps;
      Await(
          each.name() + "'s steps", [&] { return each.saved() >= goal; }, 2min + steps * 20s);
    }
  }

  // It may cost each worker two steps to show a new pace.
  void LetPacesBeLearned() {
    const uint64_t before = deaths();
    AwaitSaved(3);
    EXPECT_LE(deaths() - before, 2 * job_->workers().size()) << Events();
  }

  void Freeze(Process& process, Duration time) {
    process.Pause();
    RunFor(time);
    process.Resume();
  }

  void Restart(Process& process, Duration after) {
    process.Kill();
    RunFor(after);
    process.Start();
  }

  // Each stays within what the table grants, together with the step that it lengthens.
  void Trouble() {
    const bool lockstep = plan_.bound == kLockstep;
    Worker& victim = AnyWorker();
    switch (random_.Between(0, 5)) {
      case 0:
        return Freeze(victim, lockstep ? 5s : 800ms);
      case 1:
        return victim.StallFor(lockstep || !plan_.habits.catches_up
                                   ? 5s
                                   : std::max<Duration>(victim.habits().step_time, 700ms));
      case 2:
        return Restart(job_->ActiveCoordinator(), 3s);
      case 3:
        return Restart(job_->Primary(random_.Below(plan_.shards)), 3s);
      case 4:
        return victim.PauseFor(random_.Between(1s, 20s));
      default:
        if (!lockstep) return;
        victim.Pause();
        RunFor(300ms);
        Restart(job_->ActiveCoordinator(), 6s);
        victim.Resume();
    }
  }

  // A frozen worker is given up soon after the others begin to wait for it.
  void ExpectFreezeToCostLittle() {
    Worker& victim = worker(0);
    Await(
        "a step", [&] { return victim.computing(); }, 1min);
    const uint64_t before = deaths();
    victim.Pause();
    Duration held{};
    for (Duration time{}; deaths() == before && time < 20s; time += 50ms) {
      RunFor(50ms);
      if (StatusOf("w0").waited_for()) held += 50ms;
    }
    EXPECT_EQ(deaths(), before + 1);
    EXPECT_LT(held, plan_.bound == kLockstep ? 10500ms : 1500ms);
    victim.Resume();
  }

  Random random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(UnlikePaces, KeepSaving) {
  StartFleet();
  LetPacesBeLearned();
  DrawPace(AnyWorker().habits());
  LetPacesBeLearned();
  const uint64_t while_learning = deaths();
  if (while_learning > 0) RunFor(1min);  // Until then, a worker that was given up gets half.
  for (int turn = 0; turn < 6; ++turn) {
    Trouble();
    RunFor(4s);
    AwaitSaved(2);
    ASSERT_EQ(deaths(), while_learning) << "in turn " << turn << "\n" << Events();
  }
  RunFor(10s);
  ExpectFreezeToCostLittle();
  AwaitSaved(1);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Draws, UnlikePaces, testing::Range(0, 20));

using OwnPace = WorkerStory;

TEST_F(OwnPace, IsLearnedFromOneBatchAndItsRetry) {
  plan_.habits.redoes = true;
  Start(4);
  SlowDown(1500ms);
  const uint64_t saved = worker(0).saved();
  RunFor(60s);
  EXPECT_EQ(worker(0).dropped(), 1);
  EXPECT_GT(worker(0).saved() - saved, 30);
}

TEST_F(OwnPace, OutlastsSomeShortBatches) {
  plan_.pass_items = 1'000'000;
  Start(4);
  SlowDown(1500ms);
  RunFor(20s);
  const uint64_t while_learning = deaths();
  for (int epoch = 0; epoch < 5; ++epoch) {
    SlowDown(50ms);
    RunFor(200ms);
    SlowDown(1500ms);
    RunFor(10s);
  }
  EXPECT_EQ(deaths(), while_learning) << Events();
}

TEST_F(OwnPace, IsNotThatOfTwoHangs) {
  plan_.habits.redoes = true;
  plan_.settings.set_stuck_timeout(1);
  Start(3);
  for (const uint64_t drops : {1, 2}) {
    SlowDown(50ms);
    worker(0).StallFor(100s);
    Await(
        "the drop", [&] { return worker(0).dropped() == drops; }, 101s);
  }
  AwaitProgress();
  worker(0).HangFrom(0);
  Await(
      "its death", [&] { return deaths() == 3; }, 32s);
}

TEST_F(OwnPace, IsNotTheLengthOfAnOutage) {
  plan_.bound = kLockstep;
  Start(3);
  Lose(pb::Envelope::kReadReply);
  RunFor(30s);
  const Clock clock = worker(0).begun();
  worker(0).HangFrom(clock + 1);
  Deliver();
  Await("the next step", [&] { return worker(0).begun() > clock; });
  ASSERT_EQ(deaths(), 0) << Events();
  Await(
      "its death", [&] { return deaths() == 1; }, 12s);
}

TEST_F(OwnPace, IsNotAWatchersEvenIfThatHasTrainedBefore) {
  plan_.habits.trims = true;
  plan_.habits.step_time = 200ms;
  Start(2);
  worker(1).habits().sparse_percent = kPushesNothing;
  RunFor(1s);
  worker(1).habits().step_time = 10ms;
  const uint64_t trimmed = world_.counted("step trimmed");
  RunFor(10s);
  EXPECT_EQ(world_.counted("step trimmed"), trimmed);
}

TEST_F(OwnPace, OfASlowWatcherIsNotTheTrainers) {
  plan_.habits.redoes = true;
  Start(2);
  Habits reads = plan_.habits;
  reads.sparse_percent = kPushesNothing;
  reads.step_time = 3s;
  const Worker& watcher = job_->StartWorker("watcher", reads);
  RunFor(30s);
  const uint64_t saved = worker(0).saved();
  const uint64_t watched = watcher.saved();
  RunFor(60s);
  EXPECT_GT(worker(0).saved() - saved, 0.7 * (60s / plan_.habits.step_time));
  EXPECT_GT(watcher.saved(), watched);
}

using FirstStep = WorkerStory;

TEST_F(FirstStep, OfEachLoopMayWaitForItsInput) {
  plan_.pass_items = 1'000'000;
  Start(3);
  for (int loop = 1; loop <= 4; ++loop) {
    worker(1).StopJob();
    Await("the loop's end", [&] { return worker(0).loops_stopped() == loop; });
    worker(0).StallFor(1800ms);
    RunFor(10s);
  }
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(FirstStep, ThatTakesLongerIsGivenUpButKeepsNobodyOut) {
  plan_.pass_items = 1'000'000;
  Start(3);
  for (int loop = 1; loop <= 4; ++loop) {
    worker(1).StopJob();
    Await("the loop's end", [&] { return worker(0).loops_stopped() == loop; });
    worker(0).StallFor(4s);
    RunFor(10s);
  }
  EXPECT_EQ(deaths(), 4) << Events();
  EXPECT_THAT(Events(), testing::Not(HasSubstr("kept out")));
}

using Newcomer = WorkerStory;

TEST_F(Newcomer, JoinsOnlyOnceAFleetThatHasEndedIsGivenUp) {
  plan_.bound = kAsync;
  Start(2);
  for (Worker& each : job_->workers()) each.Kill();
  const Worker& next = job_->StartWorker("next", plan_.habits);
  Await(
      "its first step", [&] { return next.begun() >= 0; }, 800ms);
  EXPECT_EQ(deaths(), 2);
}

TEST_F(Newcomer, WaitsForWorkersThatANewCoordinatorHasNotHeard) {
  plan_.bound = kAsync;
  Start(2);
  job_->ActiveCoordinator().Kill();
  for (Worker& each : job_->workers()) each.CutPower();
  const Worker& next = job_->StartWorker("next", plan_.habits);
  Await(
      "its first step", [&] { return next.begun() >= 0; }, 9s);
  EXPECT_EQ(deaths(), 2);
}

TEST_F(Newcomer, JoinsAtOnceBesideAWorkerThatRuns) {
  plan_.bound = kAsync;
  Start(2);
  worker(0).Kill();
  const Worker& next = job_->StartWorker("next", plan_.habits);
  Await("its first step", [&] { return next.begun() >= 0; });
  EXPECT_EQ(deaths(), 0);
}

}  // namespace
}  // namespace paceline::sim

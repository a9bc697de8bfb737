// One worker that stalls, flaps or loses a link must not take the fleet with it.
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using StalledWorker = WorkerStory;

TEST_F(StalledWorker, WhoseBatchIsRedoneCostsAFewSteps) {
  plan_.habits.redoes = true;
  Start(4);
  EXPECT_GT(PaceAfter([&] { worker(0).StallFor(60s); }), 0.98);
  AwaitProgress();
  EXPECT_EQ(worker(0).dropped(), 1);
  Observe();
}

TEST_F(StalledWorker, WhoseStepWouldBeLostGetsTwoSeconds) {
  Start(4);
  worker(0).StallFor(1800ms);
  RunFor(3s);
  EXPECT_EQ(deaths(), 0);
  EXPECT_GT(PaceAfter([&] { worker(0).StallFor(60s); }), 0.95);

  // Its loop may be redoing that step by itself.
  Await("the drop", [&] { return worker(0).dropped() == 1; });
  worker(0).StallFor(5s);
  RunFor(6s);
  EXPECT_EQ(deaths(), 1);
}

TEST_F(StalledWorker, GetsAllOfAStuckTimeoutThatWasRaised) {
  plan_.habits.redoes = true;
  plan_.settings.set_stuck_timeout(30);
  Start(3);
  worker(0).StallFor(25s);
  RunFor(26s);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);
}

TEST_F(StalledWorker, IsWaitedForWhenItRetries) {
  plan_.habits.redoes = true;
  Start(3);
  worker(0).StallFor(30s);
  Await(
      "the drop", [&] { return worker(0).dropped() == 1; }, 40s);
  worker(0).StallFor(30s);
  RunFor(29s);
  EXPECT_THAT(job_->ActiveCoordinator().Status().waiting_for(), HasSubstr("w0 at clock"));
  AwaitProgress();
  EXPECT_EQ(deaths(), 1);
}

TEST_F(StalledWorker, ThatHangsInARetryIsGivenUp) {
  plan_.habits.redoes = true;
  Start(3);
  worker(0).StallFor(5s);
  Await(
      "the drop", [&] { return worker(0).dropped() == 1; }, 10s);
  worker(0).StallFor(1h);
  RunFor(42s);
  EXPECT_EQ(deaths(), 2);
  EXPECT_THAT(Events(), HasSubstr("for try 2 of one batch"));
  const uint64_t saved = SavedByOthers();
  RunFor(1s);
  EXPECT_GT(SavedByOthers(), saved);
}

TEST_F(StalledWorker, GetsLongerWithEachRetry) {
  plan_.habits.redoes = true;
  plan_.settings.set_stuck_timeout(1);
  Start(3);
  SlowDown(20s);
  RunFor(1s);
  const uint64_t saved = worker(0).saved();
  Await(
      "the long batch", [&] { return worker(0).saved() > saved; }, 150s);
  EXPECT_EQ(worker(0).dropped(), 3);
}

TEST_F(StalledWorker, WhoseLinkOnlyTricklesIsGivenUp) {
  plan_.turn_free_bytes = 0;
  plan_.settings.set_stuck_timeout(1);
  Start(3);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const bool is_slice = message.envelope.has_stage() && !message.payload.empty();
    return &from == &worker(0) && is_slice ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  RunFor(8s);
  EXPECT_EQ(deaths(), 0);
  RunFor(8s);
  EXPECT_EQ(deaths(), 1);
  Deliver();
  AwaitProgress();
}

TEST_F(StalledWorker, IsNotOneThatIsMerelySlow) {
  plan_.habits.redoes = true;
  plan_.habits.step_time = 300ms;
  plan_.bound = 1;
  Start(4);
  worker(0).habits().step_time = 900ms;
  RunFor(30s);
  // Nor one that has grown slow by degrees.
  for (const Duration step : {1400ms, 2500ms, 4000ms}) {
    worker(0).habits().step_time = step;
    RunFor(10s);
  }
  EXPECT_EQ(deaths() + parks(), 0);
}

TEST_F(StalledWorker, IsNotOneWhoseLinkIsFull) {
  plan_.turn_free_bytes = 0;
  plan_.habits.redoes = true;
  Start(4);
  RunFor(1s);
  job_->network().set_bandwidth(worker(0), {.bytes_per_second = 1000});
  RunFor(60s);
  AwaitProgress(60s);
  EXPECT_EQ(deaths() + parks(), 0);
}

class SlowBatch : public WorkerStory, public testing::WithParamInterface<int64_t> {};

TEST_P(SlowBatch, IsDroppedOnceWhoeverRetriesIt) {
  plan_.bound = GetParam();
  plan_.pass_items = 400;
  Start(4);
  for (Worker& each : job_->workers()) each.StallOnItem(277, 12s);
  Await(
      "the first attempt's drop", [&] { return deaths() == 1; }, 20s);
  job_->ActiveCoordinator().Kill();
  Await(
      "the end of the pass", [&] { return job_->history().ItemsSaved("pass 0") == 400; }, 20s);
  EXPECT_EQ(deaths(), 1);
}

TEST_P(SlowBatch, ThatHangsInItsRetryGoesToAnotherWorker) {
  plan_.bound = GetParam();
  plan_.pass_items = 400;
  Start(4);
  for (Worker& each : job_->workers()) each.StallOnItem(277, 1h);
  Await(
      "the retry's drop", [&] { return deaths() == 2; }, 60s);
  for (Worker& each : job_->workers()) each.StallOnItem(277, 0s);
  Await("the end of the pass", [&] { return job_->history().ItemsSaved("pass 0") == 400; });
}

TEST_P(SlowBatch, GetsLongerWithEachRetryWhoeverTakesIt) {
  plan_.bound = GetParam();
  plan_.pass_items = 400;
  plan_.settings.set_stuck_timeout(1);
  Start(4);
  for (Worker& each : job_->workers()) each.StallOnItem(277, 30s);
  Await(
      "the first retry's drop", [&] { return deaths() == 2; }, 20s);
  job_->ActiveCoordinator().Kill();
  Await(
      "the end of the pass", [&] { return job_->history().ItemsSaved("pass 0") == 400; }, 60s);
  EXPECT_EQ(deaths(), 3);
}

INSTANTIATE_TEST_SUITE_P(EveryMode, SlowBatch, testing::Values(kLockstep, 3, kAsync));

class FlappingWorker : public WorkerStory {
 protected:
  // From now on it freezes as soon as it computes.
  void Flap() {
    if (!flaps_) return;
    const bool freezes = worker(0).computing();
    if (freezes) worker(0).Pause();
    world_.After(freezes ? 1200ms : 10ms, [this, freezes] {
      if (freezes) worker(0).Resume();
      world_.After(60ms, [this] { Flap(); });
    });
  }

  bool flaps_ = true;
};

TEST_F(FlappingWorker, IsKeptOutForLongerEachTime) {
  plan_.pass_items = 1'000'000;
  Start(4);
  EXPECT_GT(PaceAfter([&] { Flap(); }), 0.95);
  flaps_ = false;
  AwaitProgress(35s);
}

TEST_F(FlappingWorker, CanStillLeaveAndIsLetInWhenNobodyElseWorks) {
  plan_.pass_items = 1'000'000;
  Start(3);
  Flap();
  Await(
      "four deaths", [&] { return deaths() == 4; }, 30s);
  RunFor(2s);
  EXPECT_THAT(worker(0).session().WaitingFor(), HasSubstr("again and again"));
  EXPECT_THAT(StatusOf("w0").kept_out(), HasSubstr("again and again"));
  EXPECT_THAT(Events(), HasSubstr("w0 is kept out for now: it has held up the others"));
  flaps_ = false;
  const uint64_t saved = worker(0).saved();
  worker(1).Leave();
  worker(2).Leave();
  Await(
      "its steps", [&] { return worker(0).saved() > saved; }, 3s);
}

TEST_F(FlappingWorker, IsNotEveryWorkerOfAJobWithManySlowBatches) {
  plan_.pass_items = 2000;
  Start(4);
  for (Worker& each : job_->workers()) {
    for (uint64_t item = 100; item < 2000; item += 100) each.StallOnItem(item, 1200ms);
  }
  for (int i = 0; i < 100; ++i) {
    RunFor(300ms);
    const Ledger& now = job_->history().ledger();
    if (deaths() <= 4) continue;
    ASSERT_GE(now.live().size() + now.parked().size(), 2);
  }
  EXPECT_GT(deaths(), 12);
}

class CutWorker : public WorkerStory, public testing::WithParamInterface<int> {
 protected:
  std::vector<Process*> ReplicasOfShardOne() {
    return {&job_->Backup(1, 0), &job_->Backup(1, 1), &job_->Backup(1, 2)};
  }
};

TEST_P(CutWorker, FromOnePrimaryCostsTheOthersLittle) {
  Start(GetParam());
  ReplicaProcess& primary = job_->Primary(1);
  EXPECT_GT(PaceAfter([&] { job_->network().CutLink(worker(0), primary); }), 0.95);
  job_->network().MendLink(worker(0), primary);
  AwaitProgress(3s);
  Observe();
}

TEST_P(CutWorker, FromAWholeShardIsKeptOutUntilItCanWork) {
  Start(GetParam());
  const std::vector<Process*> replicas = ReplicasOfShardOne();
  const auto cut = [&] {
    for (Process* replica : replicas) job_->network().CutLink(worker(0), *replica);
  };
  EXPECT_GT(PaceAfter(cut), 0.95);
  EXPECT_EQ(deaths(), 1);
  EXPECT_THAT(Events(), HasSubstr("shard 1"));
  EXPECT_THAT(worker(0).session().WaitingFor(), HasSubstr("kept out"));
  EXPECT_FALSE(StatusOf("w0").cut_from().empty());
  for (Process* replica : replicas) job_->network().MendLink(worker(0), *replica);
  AwaitProgress(3s);
  Observe();
}

TEST_P(CutWorker, FromABackupOrACoordinatorCostsTheOthersLittle) {
  Start(GetParam());
  for (Process* peer : std::vector<Process*>{&job_->Backup(1, 1), &job_->Backup(1, 2),
                                             &job_->ActiveCoordinator()}) {
    EXPECT_GT(PaceAfter([&] { job_->network().CutLink(worker(0), *peer); }), 0.95) << peer->name();
    job_->network().MendLink(worker(0), *peer);
    AwaitProgress();
  }
}

INSTANTIATE_TEST_SUITE_P(Fleets, CutWorker, testing::Values(3, 8));

class ShortPass : public WorkerStory, public testing::WithParamInterface<int> {};

TEST_P(ShortPass, DoesNotLeaveItsLastItemsWithACutWorkerAtTheGate) {
  plan_.bound = kAsync;
  plan_.pass_items = 8 + GetParam() % 4;
  plan_.settings.set_window(1);
  job_.emplace(world_, plan_);
  for (int i = 0; i < 3; ++i) job_->StartWorker(fmt::format("w{}", i), plan_.habits);
  RunFor(timing::kWorkerTakeoverGrace + 2s + GetParam() / 4 * 37ms);
  const auto holder = [&] { return std::ranges::find_if(job_->workers(), &Worker::computing); };
  Await("a step", [&] { return holder() != job_->workers().end(); });
  // From every replica, or another would take over as the primary.
  for (uint32_t slot = 0; slot < 3; ++slot) {
    job_->network().CutLink(*holder(), job_->replica(1, slot));
  }
  const uint64_t passes = world_.counted("pass finished");
  Await(
      "more passes", [&] { return world_.counted("pass finished") >= passes + 10; }, 15s);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(SizesAndTimes, ShortPass, testing::Range(0, 160));

using CutLink = WorkerStory;

TEST_F(CutLink, ToTheCoordinatorDoesNotHideAShardsOnlyCurrentCopy) {
  plan_.coordinators = 1;
  Start(1);
  ReplicaProcess& current = job_->Primary(0);
  ReplicaProcess& behind = job_->Backup(0, 1);
  ReplicaProcess& forgetful = job_->Backup(0, 2);
  behind.Kill();
  const auto old_disk = forgetful.disk().contents();
  RunFor(300ms);
  current.Kill();
  forgetful.Kill();
  forgetful.disk().contents() = old_disk;
  CoordinatorProcess& coordinator = job_->ActiveCoordinator();
  coordinator.Kill();
  job_->network().CutLink(current, coordinator);
  coordinator.Start();
  behind.Start();
  forgetful.Start();
  RunFor(1s);  // So that they hear each other.
  current.Start();
  AwaitProgress(20s);
  Observe();
}

TEST_F(CutLink, ThatNoOtherPrimaryWouldMendIsNamedInTheStatusAndTheEvents) {
  Start(8);
  const std::string primary = job_->Primary(1).name();
  job_->network().CutLink(worker(0), job_->Primary(1));
  job_->network().CutLink(worker(0), job_->Backup(1, 1));
  job_->Backup(1, 2).Kill();
  worker(0).habits().read_percent = 0;
  RunFor(10s);
  EXPECT_THAT(StatusOf("w0").cut_from(), ElementsAre(primary));
  EXPECT_THAT(Events(), HasSubstr("it cannot reach " + primary + ", the primary of shard 1"));
  EXPECT_EQ(deaths(), 1);
  EXPECT_EQ(world_.counted("primary changed"), 0);
  worker(0).Leave();
  Await(
      "it to leave all the same", [&] { return !worker(0).running(); }, 2s);
}

}  // namespace
}  // namespace paceline::sim

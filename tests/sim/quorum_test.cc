// Quorum rounds keep most of a bounded fleet on the newest tower, and wait for nobody for long.
#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr Duration kStep = 200ms;

class QuorumRounds : public Story {
 protected:
  QuorumRounds() { plan_.habits = {.step_time = kStep, .catches_up = true, .trains_tower = true}; }

  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): it calls the base's.
  void Start(int workers) {
    Story::Start(workers);
    RunFor(10 * kStep);
  }

  struct Rates {
    double pace;  // Of the last worker, where 1 is a step in kStep.
    double rounds_a_step;
    double fresh;
  };

  Rates Measure(int steps = 100) {
    const Worker& last = job_->workers().back();
    const uint64_t saved = last.saved();
    const Version before = version();
    RunFor(steps * kStep);
    const auto taken = static_cast<double>(last.saved() - saved);
    return {taken / steps, static_cast<double>(version() - before) / taken, Status().fresh_share()};
  }

  pb::Status Status() { return job_->ActiveCoordinator().Status(); }
};

class QuorumOf : public QuorumRounds, public testing::WithParamInterface<int> {};

// Steps vary by a fifth. A simulated replica serves one read at a time, which a large wave feels.
TEST_P(QuorumOf, KeepsThreeQuartersFreshAtNearlyFullPace) {
  Start(GetParam());
  const Rates rates = Measure();
  EXPECT_GT(rates.fresh, GetParam() == 1 ? 0.99 : 0.75);
  EXPECT_GT(rates.pace, GetParam() > 100 ? 0.75 : 0.85);
  EXPECT_LT(rates.rounds_a_step, 1.1);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Workers, QuorumOf, testing::Values(1, 2, 4, 24, 128));

TEST_F(QuorumRounds, WaitForNoLaggard) {
  Start(24);
  for (int i = 0; i < 2; ++i) worker(i).habits().step_time = 3 * kStep;
  const uint64_t saved = worker(0).saved();
  const Rates rates = Measure();
  EXPECT_GT(rates.fresh, 0.75);
  EXPECT_GT(rates.pace, 0.85);
  EXPECT_GT(worker(0).saved() - saved, 30);
  EXPECT_EQ(deaths(), 0);
}

// Or it would stay a clock ahead, drag the others after it, and meet the gate a step early.
TEST_F(QuorumRounds, SkipNoClockOfAWorkerThatJustMissesAWave) {
  Start(24);
  const Clock before = ledger().median();
  const double steps = 100 * Measure().pace;
  EXPECT_LE(ledger().median() - before, steps + 2);
}

// Its steps end between waves, where waiting for the next would cost it a sixth of its pace.
TEST_F(QuorumRounds, HoldNoLaggardBack) {
  constexpr Duration kSlowStep = 330ms;
  Start(24);
  worker(0).habits().step_time = kSlowStep;
  RunFor(10 * kStep);
  const uint64_t saved = worker(0).saved();
  RunFor(100 * kSlowStep);
  EXPECT_GT(worker(0).saved() - saved, 91);
}

TEST_F(QuorumRounds, ShrinkWhenOverAQuarterOfTheFleetLags) {
  Start(8);
  for (int i = 0; i < 3; ++i) worker(i).habits().step_time = 5 * kStep / 2;
  EXPECT_GT(Measure().pace, 0.83);
  EXPECT_LE(Status().quorum(), 5);
}

// The median clock is then a laggard's, so catching up must follow the wave's.
TEST_F(QuorumRounds, ShrinkWhenHalfOfTheFleetLags) {
  Start(8);
  for (int i = 0; i < 4; ++i) worker(i).habits().step_time = 5 * kStep / 2;
  EXPECT_GT(Measure().pace, 0.8);
  EXPECT_LE(Status().quorum(), 4);
}

TEST_F(QuorumRounds, ServeAPass) {
  plan_.pass_items = 1'000'000;
  Start(24);
  worker(0).habits().step_time = 3 * kStep;
  const Rates rates = Measure();
  EXPECT_GT(rates.fresh, 0.75);
  EXPECT_GT(rates.pace, 0.85);
}

TEST_F(QuorumRounds, ServeLoopsThatWaitForTheirTickets) {
  plan_.habits.wait_percent = 100;
  Start(24);
  EXPECT_GT(Measure().fresh, 0.75);
}

TEST_F(QuorumRounds, GiveUpOnAStalledPartnerWithinAStep) {
  Start(2);
  worker(0).HangFrom(worker(0).begun() + 1);
  const Clock horizon = worker(0).begun() + 1 + plan_.bound;
  Await(
      "the other to reach the gate", [&] { return worker(1).begun() == horizon; }, 7 * kStep);
}

// Those at the barrier wait for one that the quorum holds, so their laps contain its patience.
class QuorumAndBarrier : public QuorumRounds,
                         public testing::WithParamInterface<std::tuple<int, Worker::Meeting>> {
 protected:
  void SetUp() override {
    const auto [workers, meeting] = GetParam();
    plan_.settings.set_stuck_timeout(1000);
    plan_.habits.catches_up = false;
    Story::Start(workers);
    std::vector<Worker*> all;
    for (Worker& each : job_->workers()) all.push_back(&each);
    for (Worker* each : all) each->MeetInEachStep(meeting, all);
    RunFor(10 * kStep);
  }
};

TEST_P(QuorumAndBarrier, ComeBackToOneWaveAfterAWorkerWasLate) {
  for (int steps = 1; steps <= 8; ++steps) {
    worker(0).LeaveMeetingLate(steps * kStep);
    RunFor(20 * kStep);
    const Rates rates = Measure(50);
    ASSERT_GT(rates.pace, 0.7) << "after a delay of " << steps << " steps";
    ASSERT_GT(rates.fresh, 0.7);
  }
  EXPECT_EQ(deaths(), 0);
}

// A worker that waits for its ticket is held even if it lags.
TEST_P(QuorumAndBarrier, NeverWaitForEachOtherForGood) {
  worker(0).habits().wait_percent = 100;
  worker(0).LeaveMeetingLate(8 * kStep);
  RunFor(10 * kStep);
  AwaitProgress(60 * kStep);
  EXPECT_EQ(deaths(), 0);
}

INSTANTIATE_TEST_SUITE_P(Workers, QuorumAndBarrier,
                         testing::Combine(testing::Values(4, 10),
                                          testing::Values(Worker::Meeting::kBeforePush,
                                                          Worker::Meeting::kAfterPush)));

TEST_F(QuorumRounds, HoldNoReadWhileNothingCommits) {
  Start(4);
  Await("a push", [&] { return worker(0).pending() == 1; });
  const Clock clock = worker(0).begun();
  InterceptCommits(Etcd::Fate::kLost);
  Await(
      "steps on the old tower", [&] { return worker(0).begun() > clock; }, 10 * kStep);
}

TEST_F(QuorumRounds, HoldNoReadWhoseReleaseIsLost) {
  Start(4);
  Await("a wait", [&] { return worker(0).pending() == 1 && !worker(0).computing(); });
  Lose(pb::Envelope::kView, nullptr, &worker(0));
  RunFor(kStep);
  ASSERT_FALSE(worker(0).computing());
  Await(
      "its deadline", [&] { return worker(0).computing(); }, 2 * kStep);
}

TEST_F(QuorumRounds, FormAgainAfterFailovers) {
  Start(24);
  job_->ActiveCoordinator().Kill();
  RunFor(3s);
  job_->Primary(1).Kill();
  RunFor(3s);
  EXPECT_GT(Measure().fresh, 0.75);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

TEST_F(QuorumRounds, FormAgainAfterEachOtherMode) {
  Start(24);
  for (const int64_t bound : {kAsync, kLockstep}) {
    job_->admin().SetMode(bound);
    RunFor(10 * kStep);
    EXPECT_EQ(Status().quorum(), 0);
    job_->admin().SetMode(3);
    RunFor(10 * kStep);
    EXPECT_GT(Measure().fresh, 0.75);
  }
  Observe();
}

TEST_F(QuorumRounds, AreOnlyForTowers) {
  plan_.habits.trains_tower = false;
  Start(24);
  const Rates rates = Measure();
  EXPECT_GT(rates.pace, 0.97);
  EXPECT_LT(rates.fresh, 0.1);
  EXPECT_EQ(Status().quorum(), 0);
}

TEST_F(QuorumRounds, CanBeTurnedOff) {
  plan_.settings.set_quorum(0);
  Start(24);
  EXPECT_GT(Measure().pace, 0.96);
  EXPECT_EQ(Status().quorum(), 0);
}

}  // namespace
}  // namespace paceline::sim

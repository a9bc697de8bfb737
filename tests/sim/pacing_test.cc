// How many rounds a fleet needs, and what its laggards cost it, in simulated time.
#include <algorithm>
#include <tuple>

#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr int kWorkers = 40;
constexpr Duration kStep = 400ms;

class Pacing : public Story {
 protected:
  Pacing() { plan_.habits = {.step_time = kStep, .catches_up = true}; }

  struct Rates {
    double rounds_a_step;
    double clocks_a_step;
  };

  Rates Measure() {
    constexpr int kSteps = 50;
    RunFor(20 * kStep);
    const Version version_before = version();
    const Clock clock_before = ledger().median();
    RunFor(kSteps * kStep);
    return {static_cast<double>(version() - version_before) / kSteps,
            static_cast<double>(ledger().median() - clock_before) / kSteps};
  }
};

TEST_F(Pacing, FollowsTheFleetsStep) {
  Start(kWorkers);
  const Rates rates = Measure();
  EXPECT_NEAR(rates.rounds_a_step, 2, 0.5);
  EXPECT_GT(rates.clocks_a_step, 0.95);
}

TEST_F(Pacing, KeepsToTheLongestDelay) {
  plan_.settings.set_max_round_delay(0.04);
  Start(kWorkers);
  EXPECT_GT(Measure().rounds_a_step, 5);
}

TEST_F(Pacing, LongRoundsDoNotHoldTheGateShut) {
  plan_.settings.set_rounds_per_clock(1);
  Start(kWorkers);
  worker(0).habits().step_time = 5 * kStep / 2;
  EXPECT_GT(Measure().clocks_a_step, 0.95);
}

TEST_F(Pacing, WaitingForALaggardMakesNoRounds) {
  plan_.habits.catches_up = false;
  Start(kWorkers);
  worker(0).habits().step_time = 3 * kStep;
  const Rates rates = Measure();
  EXPECT_LT(rates.rounds_a_step / rates.clocks_a_step, 3);
}

TEST_F(Pacing, DoesNotDelayATicketThatIsWaitedFor) {
  Start(kWorkers);
  worker(0).habits().wait_percent = 100;
  for (int step = 0; step < 10; ++step) {
    Await("a push", [&] { return worker(0).pending() == 1; });
    Await(
        "its ticket", [&] { return worker(0).pending() == 0; }, kStep / 8);
  }
}

TEST_F(Pacing, ALatecomerSpendsNoRoundOnPassesThatAreFinished) {
  constexpr int kPasses = 40;
  plan_.pass_items = 8;
  Start(2);
  Await(
      "many passes", [&] { return worker(0).passes_done() >= kPasses; }, 200s);
  Quiesce();
  const Version before = version();
  const Worker& late = job_->StartWorker("late", plan_.habits);
  Await(
      "it to find the present pass", [&] { return late.passes_done() >= kPasses; }, kStep);
  EXPECT_LT(version() - before, 10);
  LetWorkersGoOn();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);
}

// A bound, and whether the loop pushes at once when it is offered no items.
class PassWithLaggards : public Pacing,
                         public testing::WithParamInterface<std::tuple<int64_t, bool>> {};

// Four laggards at half speed make a pass 5% longer at best, and twice as long with fixed shares.
// Steps vary by a fifth, so a tight bound also waits for the slowest, and trims some healthy ones.
double LongestPass(int64_t bound) {
  if (bound == kLockstep) return 1.5;
  return bound == 1 ? 1.25 : 1.15;
}

// The simulated worker also fails the run if a step is offered more than one batch.
TEST_P(PassWithLaggards, EndsTogether) {
  constexpr int kStepsEach = 30;
  const auto [bound, skips_idle_steps] = GetParam();
  plan_.bound = bound;
  plan_.habits.trims = true;
  plan_.habits.skips_idle_steps = skips_idle_steps;
  plan_.pass_items = uint64_t{2} * kWorkers * kStepsEach;
  Start(kWorkers);
  for (int i = 0; i < 4; ++i) worker(i).habits().step_time = 2 * kStep;
  const auto finished = [&] {
    return std::ranges::count(job_->workers(), 1, &Worker::passes_done);
  };

  Await(
      "the end of the pass", [&] { return finished() > 0; },
      FromSeconds(LongestPass(bound) * ToSeconds(kStepsEach * kStep)));
  // A loop that computes on no items first ends that step, which async does not trim.
  const Duration longest_step = (bound == kAsync ? 2 * kStep : kStep) * 6 / 5;
  Await(
      "everyone to see it", [&] { return finished() == kWorkers; },
      kStep / 8 + (skips_idle_steps ? 0s : longest_step));
  EXPECT_EQ(deaths(), 0);
}

INSTANTIATE_TEST_SUITE_P(Under, PassWithLaggards,
                         testing::Combine(testing::Values(kLockstep, 1, 3, kAsync),
                                          testing::Bool()));

}  // namespace
}  // namespace paceline::sim

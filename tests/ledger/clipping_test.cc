// The factor that a round gets, for its norm and its share of a clock.
#include "core/protocol/ledger/clipping.h"

#include <gmock/gmock.h>

#include <random>

#include "ledger/rounds.h"

namespace paceline {
namespace {

class Clipping : public LedgerTest {
 protected:
  // A round of two examples from each of these workers, whose sum has this norm.
  double Factor(std::initializer_list<const char*> workers, double clip_norm, double norm) {
    for (const char* name : workers) {
      pb::Step& step = Step(name);
      step.set_examples(2);
      step.set_clip_norm(clip_norm);
    }
    pb::Squares squares;
    squares.set_of_means(norm * norm);
    return ledger_.Apply(Seal(), squares).scale.value().clip;
  }
};

TEST_F(Clipping, ALockstepRoundGetsPyTorchsFactorForItsMean) {
  Begin(kLockstep, {"a", "b"});
  EXPECT_DOUBLE_EQ(Factor({"a", "b"}, 1, 40), 1 / (10 + 1e-6));
  EXPECT_EQ(Factor({"a", "b"}, 1, 3.9), 1);
  EXPECT_EQ(Factor({"a", "b"}, 0, 1e9), 1);
}

TEST_F(Clipping, AutoAllowsTwiceTheRunningNormWhichASpikeHardlyMoves) {
  Begin(kLockstep, {"a"});
  for (int clock = 0; clock < 30; ++clock) EXPECT_EQ(Factor({"a"}, kAutoClip, 2), 1);
  for (int clock = 0; clock < 30; ++clock) EXPECT_EQ(Factor({"a"}, kAutoClip, 0), 1);
  EXPECT_DOUBLE_EQ(Factor({"a"}, kAutoClip, 2000), 0.002);
  EXPECT_DOUBLE_EQ(state().clipping().running_norm(), 1.05);
}

TEST_F(Clipping, AutoLetsALoneSpikeComeAgainButNoLargerOne) {
  Begin(kLockstep, {"a"});
  const auto after_a_calm = [&](double norm) {
    for (int clock = 0; clock < 300; ++clock) EXPECT_EQ(Factor({"a"}, kAutoClip, 2), 1);
    return Factor({"a"}, kAutoClip, norm);
  };
  EXPECT_DOUBLE_EQ(after_a_calm(2000), 0.002);
  EXPECT_EQ(after_a_calm(2000), 1);
  EXPECT_EQ(Factor({"a"}, kAutoClip, 2000), 1);
  EXPECT_NEAR(after_a_calm(8000), 0.25, 1e-9);
  EXPECT_NEAR(after_a_calm(200), 0.02, 1e-6);  // Nor a far smaller one.
}

// A clock of many examples with distinct ids has a far smaller norm than their sum.
TEST_F(Clipping, AutoPassesALabelThatOutweighsTheClocksBetweenItsSpikes) {
  Begin(kLockstep, {"a"});
  for (int spike = 0; spike < 50; ++spike) {
    for (int clock = 0; clock < 20; ++clock) Factor({"a"}, kAutoClip, 2);
    EXPECT_EQ(Factor({"a"}, kAutoClip, 600) == 1, spike > 0);
  }
}

TEST_F(Clipping, AutoStillCutsASwingThatGrowsFromClockToClock) {
  Begin(kLockstep, {"a"});
  for (int swing = 0; swing < 3; ++swing) {
    for (int clock = 0; clock < 300; ++clock) Factor({"a"}, kAutoClip, 2);
    if (swing == 0) Factor({"a"}, kAutoClip, 2000);
    for (const double norm : {2.0, 2.0, 3.4}) EXPECT_EQ(Factor({"a"}, kAutoClip, norm), 1);
    for (const double norm : {5.8, 9.8, 16.7})
      EXPECT_LT(norm * Factor({"a"}, kAutoClip, norm), 5) << swing;
  }
}

TEST_F(Clipping, AutoKeepsTheRateOfARareLabel) {
  Begin(kAsync, {"a", "b"});
  Factor({"a", "b"}, 0, 0);
  std::mt19937_64 random(1);
  for (const double rate : {0.005, 0.05, 0.25}) {
    double clicks = 0;
    double kept = 0;
    for (int round = 0; round < 20'000; ++round) {
      const bool clicked = std::bernoulli_distribution(rate)(random);
      const double clip =
          Factor({round % 2 == 0 ? "a" : "b"}, kAutoClip, clicked ? 1 - rate : rate);
      clicks += clicked ? 1 : 0;
      kept += clicked ? clip : 0;
    }
    EXPECT_GT(kept / clicks, 0.95) << rate;
  }
}

TEST_F(Clipping, AutoCatchesUpAfterATinyFirstNorm) {
  Begin(kLockstep, {"a"});
  Factor({"a"}, kAutoClip, 1e-30);
  EXPECT_LT(Factor({"a"}, kAutoClip, 1), 1e-29);
  for (int clock = 0; clock < 30; ++clock) EXPECT_EQ(Factor({"a"}, kAutoClip, 1), 1);
}

TEST_F(Clipping, AutoCutsAFewBadBatchesInARowButFollowsALastingRise) {
  Begin(kLockstep, {"a"});
  for (int clock = 0; clock < 30; ++clock) Factor({"a"}, kAutoClip, 2);
  for (int clock = 0; clock < 3; ++clock) EXPECT_LT(Factor({"a"}, kAutoClip, 2e4), 1e-3);
  for (int clock = 3; clock < 12; ++clock) Factor({"a"}, kAutoClip, 2e4);
  EXPECT_GT(Factor({"a"}, kAutoClip, 2e4), 0.1);
}

TEST_F(Clipping, APartOfAClockIsJudgedWithTheLatestOfTheRest) {
  Begin(kAsync, {"a", "b", "c", "d"});
  Factor({"a", "b", "c", "d"}, 0, 0);
  // Each worker's mean has a norm of 2. At right angles, the fleet's has a norm of 1.
  for (const char* name : {"a", "b", "c", "d"}) EXPECT_EQ(Factor({name}, 1.01, 4), 1);
  EXPECT_DOUBLE_EQ(NormOfClock(state().clipping()), 1);
  // A spike holds back one clock's worth of rounds, and no more.
  EXPECT_NEAR(Factor({"a"}, 1.01, 8000), 0.00101, 1e-8);
  for (const char* name : {"b", "c", "d"}) EXPECT_NEAR(Factor({name}, 1.01, 4), 0.00101, 1e-8);
  EXPECT_EQ(Factor({"a"}, 1.01, 4), 1);
  EXPECT_EQ(state().clipping().rounds_size(), 4);
}

TEST_F(Clipping, TheTightestLimitOfARoundsStepsHolds) {
  Begin(kLockstep, {"a", "b", "c"});
  Step("a").set_examples(2);
  pb::Step& tight = Step("b");
  tight.set_examples(2);
  tight.set_clip_norm(1);
  EXPECT_NEAR(Factor({"c"}, 5, 60), 0.1, 1e-6);
}

TEST_F(Clipping, ALimitThatIsNoNormIsRefused) {
  Begin(kLockstep, {"a"});
  pb::Step& step = Step("a");
  for (const double limit : {-2.0, std::nan(""), HUGE_VAL}) {
    step.set_clip_norm(limit);
    EXPECT_THAT(ledger_.StepError(step), testing::HasSubstr("clip_norm"));
  }
}

}  // namespace
}  // namespace paceline

#include "testing/laggards/slow_spells.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <vector>

#include "paceline/errors.h"
#include "testing/laggards/padded_work.h"

namespace paceline {
namespace {

constexpr double kPermanent = std::numeric_limits<double>::infinity();

std::vector<uint32_t> SlowAt(const SlowSpells& spells, uint32_t workers, double time) {
  std::vector<uint32_t> slow;
  for (uint32_t worker = 0; worker < workers; ++worker) {
    if (spells.SlowdownAt(worker, time) > 1) slow.push_back(worker);
  }
  return slow;
}

TEST(SlowSpells, TheShareIsSlowAtEveryMomentAndTheSetChanges) {
  const SlowSpells spells({.spell_seconds = 3}, 800);
  for (int second = 0; second < 50; ++second) EXPECT_EQ(SlowAt(spells, 800, second).size(), 40);
  EXPECT_NE(SlowAt(spells, 800, 0), SlowAt(spells, 800, 6));
  EXPECT_NE(SlowAt(spells, 800, 0), SlowAt(SlowSpells({.seed = 1}, 800), 800, 0));
  EXPECT_NEAR(spells.IdealWork(5, 15), 10 * (760 + 40 / 3.0), 1e-6);
}

TEST(SlowSpells, ASmallFleetHasOneLaggardUnlessTheShareIsZero) {
  EXPECT_EQ(SlowAt(SlowSpells({}, 4), 4, 7).size(), 1);
  EXPECT_TRUE(SlowAt(SlowSpells({.share = 0}, 4), 4, 7).empty());
}

TEST(SlowSpells, SpellsHaveTheMeanLength) {
  const SlowSpells spells({.share = 0.01, .spell_seconds = 2}, 100);
  int changes = 0;
  for (int tick = 0; tick < 10'000; ++tick) {
    if (SlowAt(spells, 100, tick * 0.05) != SlowAt(spells, 100, (tick + 1) * 0.05)) ++changes;
  }
  EXPECT_NEAR(changes, 250, 10);
}

TEST(SlowSpells, PermanentSpellsNeverMove) {
  const SlowSpells spells({.spell_seconds = kPermanent}, 100);
  const auto slow = SlowAt(spells, 100, 0);
  EXPECT_EQ(slow, SlowAt(spells, 100, 1e6));
  EXPECT_DOUBLE_EQ(spells.FinishTime(slow.at(0), 10, 2), 16);
}

TEST(SlowSpells, ARackSlowsDownTogether) {
  const auto slow = SlowAt(SlowSpells({.rack = 40}, 800), 800, 12);
  ASSERT_EQ(slow.size(), 40);
  EXPECT_EQ(slow.front() / 40, slow.back() / 40);
}

TEST(SlowSpells, HeavyTailedFactorsKeepTheMeanAndReachFar) {
  const SlowSpells spells({.share = 1, .spell_seconds = 1, .heavy_tailed = true}, 1);
  double sum = 0;
  double largest = 0;
  for (int second = 0; second < 10'000; ++second) {
    sum += spells.SlowdownAt(0, second);
    largest = std::max(largest, spells.SlowdownAt(0, second));
  }
  EXPECT_NEAR(sum / 10'000, 3, 0.2);
  EXPECT_EQ(largest, 20);
}

TEST(SlowSpells, FinishTimeAgreesWithIdealWork) {
  const SlowSpells spells({.share = 1, .spell_seconds = 0.4, .heavy_tailed = true}, 1);
  EXPECT_NEAR(spells.IdealWork(1.5, spells.FinishTime(0, 1.5, 7)), 7, 1e-9);
}

TEST(SlowSpells, RefusesBadOptions) {
  EXPECT_THROW(SlowSpells({.share = 2}, 8), InvalidArgument);
  EXPECT_THROW(SlowSpells({.factor = 0.5}, 8), InvalidArgument);
  EXPECT_THROW(SlowSpells({.spell_seconds = 0}, 8), InvalidArgument);
  EXPECT_THROW(SlowSpells({.rack = 0}, 8), InvalidArgument);
}

TEST(PaddedWork, ATrimmedStepStillPaysTheFixedCost) {
  const Time start = std::chrono::steady_clock::now();
  PaddedWork work(SlowSpells({.share = 1}, 1), 0, start, 0.02);
  work.BeginStep();
  work.Finish(0.5);
  EXPECT_GE(ToSeconds(std::chrono::steady_clock::now() - start), 3 * 0.02 * (0.1 + 0.45) - 1e-6);
}

}  // namespace
}  // namespace paceline

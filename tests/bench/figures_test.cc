#include "testing/bench/figures.h"

#include <gtest/gtest.h>

namespace paceline::bench {
namespace {

using history::Outcome;

// Two workers with steps of 1 s and 100 examples. The second does nothing.
class TwoWorkers : public testing::Test {
 protected:
  TwoWorkers() { history_[0].header.set_name("w0"); }

  void AddStep(double from, double to, Outcome outcome = Outcome::kSaved, uint64_t examples = 100) {
    history_[0].steps.push_back({.read_at = from,
                                 .pushed_at = to,
                                 .settled_at = to + 0.25,
                                 .examples = examples,
                                 .outcome = outcome});
  }
  Figures figures() const { return {plan_, history_, 0}; }

  Plan plan_ = {ParseScenario("two", "workers = 2\nstep_seconds = 1\nexamples = 100")};
  history::History history_{1};
};

TEST_F(TwoWorkers, GoodputCountsOnlySavedExamples) {
  AddStep(0, 1);
  AddStep(1, 2, Outcome::kDropped);
  AddStep(2, 3, Outcome::kSaved, 60);
  EXPECT_DOUBLE_EQ(figures().Goodput({0, 4}), 160.0 / 800);
}

TEST_F(TwoWorkers, AStepAcrossAnEdgeCountsInPart) {
  AddStep(0.5, 1.5);
  EXPECT_DOUBLE_EQ(figures().Goodput({1, 2}), 50.0 / 200);
}

TEST_F(TwoWorkers, TheSlowSpellsSetTheDenominator) {
  plan_.scenario.slow = {.share = 0.5, .factor = 4};
  AddStep(0, 1);
  EXPECT_NEAR(figures().Goodput({0, 1}), 100.0 / 125, 1e-9);
}

TEST_F(TwoWorkers, AGapThatOverlapsTheSpanCountsWhole) {
  AddStep(0, 1);
  AddStep(1, 2);
  AddStep(6, 7);
  EXPECT_DOUBLE_EQ(figures().LongestGap({1.5, 2}), 1);
  EXPECT_DOUBLE_EQ(figures().LongestGap({3, 4}), 5);
  EXPECT_DOUBLE_EQ(figures().LongestGap({8, 20.25}), 13);
  EXPECT_EQ(figures().Gaps({1.5, 8}).size(), 3);
  EXPECT_DOUBLE_EQ(figures().AcknowledgementSeconds({0, 8}).p99, 0.25);
}

}  // namespace
}  // namespace paceline::bench

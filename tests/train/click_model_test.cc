#include "apps/train/click_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "paceline/errors.h"

namespace paceline {
namespace {

class ClickModelTest : public testing::Test {
 protected:
  void SetUp() override {
    batch_.Add(true, std::vector<Feature>{{7, 1}, {8, 0.5}, {9, -2}});
    batch_.Add(false, std::vector<Feature>{{8, 1}, {10, 1}, {8, 0.25}});
    batch_.Add(true, {});
    std::vector<Feature> wide(40);
    for (size_t i = 0; i < wide.size(); ++i) wide[i] = {7 + i % 4, i % 3 == 0 ? -0.9F : 0.5F};
    batch_.Add(false, wide);
    std::mt19937 random(1);
    std::normal_distribution<float> normal(0, 0.3);
    rows_.resize(batch_.keys().size() * kRowWidth);
    std::ranges::generate(rows_, [&] { return normal(random); });
    std::ranges::generate(tower_, [&] { return normal(random) / 3; });
    // A difference across a unit's kink is no derivative, so each is firmly on or firmly off.
    for (size_t unit = 0; unit < kTowerUnits; ++unit) {
      tower_[size_t{kTowerUnits} * kTowerInputs + unit] = unit % 2 == 0 ? 2 : -2;
    }
  }

  ClickGradient GradientOf(size_t begin, size_t end) const {
    ClickGradient gradient;
    gradient.Reset(batch_);
    AddGradient(batch_, begin, end, {rows_, tower_}, gradient);
    return gradient;
  }

  double NumericalDerivative(float& weight) const {
    constexpr float kNudge = 1e-3;
    const float original = weight;
    weight = original + kNudge;
    const double above = GradientOf(0, batch_.size()).loss;
    weight = original - kNudge;
    const double below = GradientOf(0, batch_.size()).loss;
    weight = original;
    return (above - below) / (2 * kNudge);
  }

  Batch batch_;
  std::vector<float> rows_;
  std::vector<float> tower_ = std::vector<float>(kTowerSize);
};

TEST_F(ClickModelTest, GradientsMatchFiniteDifferences) {
  const ClickGradient gradient = GradientOf(0, batch_.size());
  for (size_t i = 0; i < rows_.size(); ++i) {
    EXPECT_NEAR(gradient.rows[i], NumericalDerivative(rows_[i]), 1e-3) << "row float " << i;
  }
  for (size_t i = 0; i < tower_.size(); ++i) {
    EXPECT_NEAR(gradient.tower[i], NumericalDerivative(tower_[i]), 1e-3) << "tower float " << i;
  }
  EXPECT_GT(std::ranges::count_if(gradient.tower, [](float g) { return std::abs(g) > 0.01; }), 50);
}

TEST_F(ClickModelTest, ATrimmedStepTouchesOnlyTheFirstKeys) {
  const ClickGradient gradient = GradientOf(0, 1);
  ASSERT_EQ(batch_.KeysOfFirst(1).size(), 3);
  ASSERT_EQ(batch_.keys().size(), 4);
  const auto rest = std::span(gradient.rows).subspan(size_t{3} * kRowWidth);
  EXPECT_TRUE(std::ranges::all_of(rest, [](float g) { return g == 0; }));
}

TEST_F(ClickModelTest, ScoringAgreesWithTheTrainingLoss) {
  Scorer scorer;
  ScoreBatch(batch_, {rows_, tower_}, scorer);
  EXPECT_NEAR(scorer.Result().log_loss, GradientOf(0, 4).loss / 4, 1e-9);
}

TEST(Scorer, AucIsTheShareOfPairsInOrderWithTiesAsHalves) {
  Scorer scorer;
  for (const double logit : {2.0, 0.5, -1.0}) scorer.Add(logit, true);
  EXPECT_FALSE(scorer.Result().auc.has_value());
  for (const double logit : {0.5, -40.0}) scorer.Add(logit, false);
  EXPECT_EQ(scorer.Result().auc, 4.5 / 6);
}

TEST(Scorer, LogLossStaysExactAtTheExtremes) {
  EXPECT_DOUBLE_EQ(LogLoss(0, true), std::log(2));
  EXPECT_DOUBLE_EQ(LogLoss(1000, false), 1000);
  EXPECT_DOUBLE_EQ(LogLoss(1000, true), 0);
  EXPECT_THROW(Scorer().Add(NAN, true), Error);
}

}  // namespace
}  // namespace paceline

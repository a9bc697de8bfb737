#include "apps/train/synthetic_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>

#include "apps/train/scorer.h"
#include "core/base/hash.h"

namespace paceline {
namespace {

// Published losses and the loss target hold for these examples only.
TEST(SyntheticLog, IsFrozen) {
  const SyntheticLog log(1000);
  uint64_t digest = 0;
  for (uint64_t index = 0; index < log.training_size(); ++index) {
    const SyntheticLog::Example example = log.At(index);
    for (const Feature& feature : example.features) digest = Mix(digest ^ feature.key);
    digest += example.clicked ? 1 : 0;
  }
  EXPECT_EQ(digest, 0xc6c595cc8671b62f);
  EXPECT_NE(SyntheticLog(1000, 1).At(0).features, log.At(0).features);
}

TEST(SyntheticLog, TheTeacherPredictsTheHeldOutClicks) {
  const SyntheticLog log(1000);
  Scorer scorer;
  for (uint64_t index = log.held_out().begin; index < log.held_out().end; ++index) {
    scorer.Add(log.At(index).teacher_logit, log.At(index).clicked);
  }
  EXPECT_NEAR(scorer.Result().log_loss, 0.4421, 1e-4);
}

TEST(SyntheticLog, KeysFollowZipfsLaw) {
  const SyntheticLog log(200'000);
  std::map<uint64_t, double> counts;
  for (uint64_t index = 0; index < log.training_size(); ++index) {
    ++counts[log.At(index).features.back().key];
  }
  std::vector<double> by_rank;
  by_rank.reserve(counts.size());
  for (const auto& [key, count] : counts) by_rank.push_back(count);
  std::ranges::sort(by_rank, std::greater());
  EXPECT_NEAR(by_rank[9] / by_rank[99], 10, 2);
  EXPECT_GT(by_rank.size(), 40'000);
}

}  // namespace
}  // namespace paceline

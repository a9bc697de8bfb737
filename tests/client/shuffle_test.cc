#include "client/shuffle.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

namespace paceline {
namespace {

std::vector<uint64_t> Order(uint64_t items, uint64_t seed) {
  const Shuffle shuffle(items, seed);
  std::vector<uint64_t> order(items);
  for (uint64_t i = 0; i < items; ++i) order[i] = shuffle.ItemAt(i);
  return order;
}

TEST(Shuffle, GivesEachItemOnce) {
  for (const uint64_t items : {1, 2, 3, 255, 256, 257, 1000, 4096, 70'001}) {
    std::vector<uint64_t> order = Order(items, items);
    std::ranges::sort(order);
    std::vector<uint64_t> all(items);
    std::iota(all.begin(), all.end(), 0);
    EXPECT_EQ(order, all);
  }
  EXPECT_LT(Shuffle(INT64_MAX, 1).ItemAt(INT64_MAX - 1), INT64_MAX);
}

TEST(Shuffle, EveryOrderIsAboutAsLikely) {
  std::map<std::vector<uint64_t>, int> counts;
  for (uint64_t seed = 0; seed < 24'000; ++seed) ++counts[Order(4, seed)];
  EXPECT_EQ(counts.size(), 24);
  for (const auto& [order, count] : counts) EXPECT_NEAR(count, 1000, 130);
}

// A pass that one release began may be finished by another.
TEST(Shuffle, NeverChanges) {
  EXPECT_THAT(Order(8, 7), testing::ElementsAre(2, 4, 3, 6, 7, 5, 1, 0));
  EXPECT_EQ(Shuffle(1'000'000'000'000, 7).ItemAt(5), 386'512'907'933);
}

}  // namespace
}  // namespace paceline

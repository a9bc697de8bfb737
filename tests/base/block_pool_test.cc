#include "core/base/block_pool.h"

#include <gtest/gtest.h>

#include <vector>

namespace paceline {
namespace {

// A block that was released reads as zeros when it is next taken.
bool Kept(BlockPool& pool, size_t size) {
  *pool.Take(size) = std::byte{1};
  return *pool.Take(size) == std::byte{1};
}

TEST(BlockPool, ABurstOfOneSizeDoesNotCrowdOutAnother) {
  static BlockPool& pool = *new BlockPool(/*surplus_lifetime=*/0s);
  std::vector<std::shared_ptr<std::byte>> burst(700);
  for (auto& block : burst) block = pool.Take(size_t{1} << 20);
  burst.clear();
  EXPECT_TRUE(Kept(pool, size_t{64} << 10));
}

TEST(BlockPool, ReleasesMoreThanItMayKeep) {
  static BlockPool& pool = *new BlockPool(/*surplus_lifetime=*/0s);
  EXPECT_TRUE(Kept(pool, size_t{500} << 20));
  EXPECT_FALSE(Kept(pool, size_t{600} << 20));
}

TEST(BlockPool, KeepsASurplusUntilOtherMemoryIsNeeded) {
  static BlockPool& pool = *new BlockPool(/*surplus_lifetime=*/1h);
  constexpr size_t kSurplus = size_t{600} << 20;
  EXPECT_TRUE(Kept(pool, kSurplus));
  const auto other = pool.Take(size_t{1} << 20);
  EXPECT_EQ(*pool.Take(kSurplus), std::byte{0});
}

TEST(BlockPool, GivesBackIdleMemoryBeforeItPassesItsCeiling) {
  static BlockPool& pool = *new BlockPool(/*surplus_lifetime=*/1h);
  constexpr int64_t kMiB = 1 << 20;
  pool.SetCeiling(10 * kMiB);
  EXPECT_TRUE(Kept(pool, 8 * kMiB));
  EXPECT_EQ(pool.free_bytes(), 10 * kMiB);
  const auto beside = pool.Take(2 * kMiB);
  EXPECT_EQ(pool.backed_bytes(), 10 * kMiB);
  const auto instead = pool.Take(4 * kMiB);
  EXPECT_EQ(pool.backed_bytes(), 6 * kMiB);
  const auto beyond = pool.Take(8 * kMiB);
  EXPECT_EQ(pool.free_bytes(), -4 * kMiB);
}

}  // namespace
}  // namespace paceline

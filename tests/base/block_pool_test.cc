#include "core/base/block_pool.h"

#include <gtest/gtest.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <fstream>
#include <string>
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

int64_t MegabytesInHugePages() {
  std::ifstream counts("/proc/self/smaps_rollup");
  std::string word;
  while (counts >> word && word != "AnonHugePages:") continue;
  int64_t kilobytes = 0;
  counts >> kilobytes;
  return kilobytes >> 10;
}

// As when a rollback frees a large table, and fills it again.
TEST(BlockPool, MemoryThatWasReleasedComesBackInHugePages) {
  static BlockPool& pool = *new BlockPool(/*surplus_lifetime=*/0s);
  constexpr int64_t kReleased = 256;
  const auto fill = [] {
    std::vector<std::shared_ptr<std::byte>> table((512 + kReleased) * 16);
    for (auto& page : table) *(page = pool.Take(size_t{64} << 10)) = std::byte{1};
    return MegabytesInHugePages();
  };
  const int64_t at_first = fill();
  if (at_first < 512 + kReleased || madvise(nullptr, 0, MADV_COLLAPSE) != 0)
    GTEST_SKIP() << "This kernel gives too few huge pages, or cannot put one together again.";
  EXPECT_GT(fill(), at_first - kReleased / 2);
}

}  // namespace
}  // namespace paceline

#include "client/tower_reads.h"

#include <gtest/gtest.h>

namespace paceline {
namespace {

Read::State ReadAt(Version version) {
  Read::State read;
  read.freshness.version = version;
  return read;
}

TEST(TowerReads, ATowerFromALaterCommitDoesNotHideTheVersionOfPreviewedRows) {
  Read::State preview = ReadAt(5);
  EXPECT_EQ(Merge(ReadAt(9), ReadAt(5)).freshness.version, 9);
  preview.previewed = true;
  const Read::State read = Merge(ReadAt(9), std::move(preview));
  EXPECT_EQ(read.freshness.version, 5);
  EXPECT_TRUE(read.previewed);
}

TEST(ReadProgress, OfRowsIsTheHotOnesUntilColdOnesCarryHalfOfTheGradient) {
  const ReadProgress read{.oldest = 7, .hot = 9};
  EXPECT_EQ(read.OfRows(0.25, 1), 9);
  EXPECT_EQ(read.OfRows(0.75, 1), 8);
  EXPECT_EQ(read.OfRows(1, 1), 7);
}

TEST(ReadProgress, OfRowsIsTheHotOnesIfFewColdOnesAreLikelyToHaveChanged) {
  const ReadProgress read{.oldest = 7, .hot = 9};
  EXPECT_EQ(read.OfRows(1, 0.25), 9);
  EXPECT_EQ(read.OfRows(1, 0.375), 8);
}

}  // namespace
}  // namespace paceline

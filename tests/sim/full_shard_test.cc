// A shard that is too full for new rows, and makes room at the cost of its oldest.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class FullShard : public Story {
 protected:
  uint64_t agings() const { return world_.counted("full shard aged a table"); }
};

// The oracles say which rows may go, and compare what is left.
TEST_F(FullShard, RefusedStepsTakeOnlyTheOldestRowsOfTheTableThatFillsIt) {
  plan_.shards = 1;
  plan_.expire_after = 6;
  plan_.capacity_bytes = 1 << 20;
  plan_.habits.sparse_percent = 80;
  Start(2);
  RunFor(10s);
  Await("a row that can expire",
        [&] { return job_->Primary(0).Report().totals().rows() > kCells; });
  job_->SetCapacity(job_->Primary(0).Report().totals().table_bytes() - 1);
  for (int times = 0; times < 20; ++times) {
    const uint64_t before = agings();
    Await(
        "refused steps to age a table", [&] { return agings() > before; }, 60s);
    Observe();
  }
  job_->SetCapacity(std::nullopt);
  AwaitProgress();
  Observe();
}

TEST_F(FullShard, ATableThatFindsNoRoomDoesNotExist) {
  plan_.capacity_bytes = 1 << 20;
  Start(1);
  const int tables = ledger().tables_size();
  job_->admin().DeclareBallast(2 * plan_.capacity_bytes);
  Await("its refusal", [&] { return job_->admin().idle(); });
  EXPECT_EQ(ledger().tables_size(), tables);
  AwaitProgress();
  Observe();
}

}  // namespace
}  // namespace paceline::sim

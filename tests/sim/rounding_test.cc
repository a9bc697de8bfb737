// The oracles hold rounded steps to their bound, exact ones to none, and replicas to the same bits.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class Rounding : public Story, public testing::WithParamInterface<std::tuple<Encoding, int>> {
 protected:
  Rounding() {
    plan_.optimizer = pb::Optimizer::SGD;
    std::tie(plan_.habits.coarsest, plan_.habits.host_group) = GetParam();
  }
};

TEST_P(Rounding, AStepIsStagedAgainWithTheSameBytes) {
  Start(3);
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    AwaitProgress();
    job_->Primary(shard).Kill();
    RunFor(1s);
  }
  AwaitProgress();
  Observe();
  EXPECT_GT(world_.counted("primary changed"), 0);
  EXPECT_GT(world_.counted("rounded step saved"), 0);
}

// A part needs all of the table's rows to be rotated.
TEST_P(Rounding, OnOneShardRowsAreRotatedIfThatIsAsked) {
  plan_.shards = 1;
  Start(3);
  AwaitProgress();
  job_->Primary(0).Kill();
  RunFor(1s);
  AwaitProgress();
  Observe();
  EXPECT_EQ(world_.counted("rows rotated") > 0, plan_.habits.coarsest == Encoding::kRotated2);
}

TEST_P(Rounding, AnExactWorkerStaysExactAmongThoseThatRound) {
  plan_.bound = kLockstep;  // So all of them share each round.
  plan_.habits.sparse_percent = 50;
  plan_.expire_after = 1;  // So a row's slack does not grow for long.
  Start(2);
  Habits exact = plan_.habits;
  exact.coarsest = Encoding::kFloat32;
  job_->StartWorker("exact", exact);
  RunFor(10s);
  AwaitProgress();
  Observe();
  EXPECT_GT(worker(2).saved(), 20);
}

INSTANTIATE_TEST_SUITE_P(AloneAndInAHostGroup, Rounding,
                         testing::Combine(testing::Values(Encoding::kInt8, Encoding::kRotated2),
                                          testing::Values(0, 1)));

}  // namespace
}  // namespace paceline::sim

// One worker's cut link is routed around, or else stops that worker alone.
#include "faults/fault_test.h"

namespace paceline {
namespace {

using SickWorker = FaultTest;

TEST_F(SickWorker, CutFromOnePrimaryIsServedByAnother) {
  REQUIRE_PARTITIONS();
  Start();
  const std::string primary = cluster().Primary(1);
  const std::string cut = Cut({.dialers = {fleet().ProcessOf(0).pid()}},
                              injector().SideOfNode(primary), CutDirection::kBoth);
  AwaitSteps(100);
  EXPECT_NE(cluster().Primary(1), primary);
  Heal(cut);
  EXPECT_EQ(Finish().deaths(), 0);
}

TEST_F(SickWorker, CutFromAWholeShardIsKeptOutUntilTheLinkIsBack) {
  REQUIRE_PARTITIONS();
  Start();
  const std::string primary = cluster().Primary(1);
  Side shard;
  std::vector<std::string> names;
  const auto nodes = cluster().job().ShardNodes();
  for (const pb::Node& replica : nodes[1]) {
    shard.listeners.push_back(replica.address());
    names.push_back(replica.name());
  }
  const std::string cut =
      Cut({.dialers = {fleet().ProcessOf(0).pid()}}, shard, CutDirection::kBoth);
  ASSERT_TRUE(Eventually([&] { return StatusOfWorker(0).state() == pb::WorkerRecord::DEAD; }));
  const int64_t stopped_at = StatusOfWorker(0).next_clock();
  AwaitSteps(100, 0);
  const pb::Status::Worker status = StatusOfWorker(0);
  EXPECT_EQ(status.state(), pb::WorkerRecord::DEAD);
  EXPECT_EQ(status.next_clock(), stopped_at);
  EXPECT_THAT(status.cut_from(), testing::Contains(primary));
  EXPECT_THAT(status.cut_from(), testing::IsSubsetOf(names));
  EXPECT_EQ(cluster().Primary(1), primary);

  Heal(cut);
  AwaitSteps();
}

}  // namespace
}  // namespace paceline

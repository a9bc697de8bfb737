// What `can-stop` is told of replicas that have a vote, but are far behind.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using Lag = Story;

TEST_F(Lag, ShowsWhileAReplicasLogIsSecondsBehind) {
  const auto lagging = [&] {
    std::vector<std::string> names;
    const pb::Status status = job_->ActiveCoordinator().Status();
    for (const pb::Status::Replica& replica : status.replicas()) {
      if (replica.lags()) names.push_back(replica.node().name());
    }
    return names;
  };
  Start(2);
  RunFor(3s);
  EXPECT_THAT(lagging(), testing::IsEmpty());
  ReplicaProcess& slow = job_->Backup(0, 1);
  slow.set_slowness(Lane::kLog, 8s);
  Await(
      "the lag", [&] { return !lagging().empty(); }, 60s);
  EXPECT_THAT(lagging(), testing::ElementsAre(slow.name()));
  slow.set_slowness(Lane::kLog, 0s);
  Await(
      "its end", [&] { return lagging().empty(); }, 30s);

  Quiesce();
  slow.Kill();
  slow.Start();
  RunFor(5s);
  EXPECT_THAT(lagging(), testing::IsEmpty());
}

}  // namespace
}  // namespace paceline::sim

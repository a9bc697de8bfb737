#include "cluster/cli_test.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// By whether a shard is crowded into a host, or else into a zone.
class Placement : public CliTest, public testing::WithParamInterface<bool> {
 protected:
  // The shard's replicas are in three places, and the only spare is beside shard0-a.
  static ClusterShape Shape() {
    ClusterShape shape = {
        .shards = 1, .spares = 1, .edit = [](Job& job) {
          for (size_t i = 0; i < job.servers.size(); ++i) {
            ServerSpec& server = job.servers[i];
            const std::string place = std::to_string(i % 3 + 1);
            if (!GetParam()) {
              server.zone = place;
              continue;
            }
            auto [host, port] = ParseAddress(server.address);
            server.address = ToString({host.substr(0, host.rfind('.') + 1) + place, port});
          }
        }};
    shape.settings.set_replace_timeout(1);
    return shape;
  }

  bool Assigned(const std::string& name) {
    const pb::Status status = cluster().Status();
    return std::ranges::any_of(status.replicas(), [&](const pb::Status::Replica& replica) {
      return replica.node().name() == name && !replica.incoming() && replica.caught_up();
    });
  }
};

TEST_P(Placement, ACrowdedShardIsNamedAndSpreadsOutOnceItCan) {
  StartCluster(Shape());
  ASSERT_TRUE(Eventually([&] { return AllNodesOk(); }));
  EXPECT_THAT(cluster().Status().warnings(), ElementsAre());
  Load load(job());

  cluster().Kill("shard0-c");
  ASSERT_TRUE(Eventually([&] { return Assigned("spare0"); }));
  EXPECT_THAT(cluster().Status().warnings(),
              ElementsAre(HasSubstr(GetParam() ? "losing host 127." : "losing zone 1 ")));

  cluster().Start("shard0-c");
  ASSERT_TRUE(Eventually([&] { return Assigned("shard0-c"); }));
  EXPECT_TRUE(Assigned("shard0-a"));
  EXPECT_THAT(cluster().Status().warnings(), ElementsAre());

  cluster().Kill("shard0-a");
  cluster().Kill("spare0");
  load.AwaitProgress();
  ExpectCount(load.Finish());
}

INSTANTIATE_TEST_SUITE_P(ByHost, Placement, testing::Bool());

}  // namespace
}  // namespace paceline

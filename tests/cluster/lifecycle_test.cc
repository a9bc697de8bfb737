#include <set>

#include "cluster/cli_test.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// `paceline up` leaves its nodes running, so the test has to stop them.
class Up : public CliTest {
 protected:
  void TearDown() override { Paceline({"down"}); }
};

TEST_F(Up, KeepsWhatWasSavedAcrossDownAndUp) {
  Succeed({"up", "--shards", "2", "--mode", "2"});
  PushOne();
  const auto before = Json({"status"})["nodes"];
  Succeed({"down"});
  const auto stopped = Json({"status"});
  for (const auto& node : stopped["nodes"]) EXPECT_EQ(node["state"], "down");

  Succeed({"up", "--shards", "2", "--min-workers", "1"});
  ExpectCount(1);
  const auto after = Json({"status"})["nodes"];
  ASSERT_EQ(after.size(), 12);
  for (size_t i = 0; i < after.size(); ++i) EXPECT_EQ(after[i]["address"], before[i]["address"]);
  ExpectRefusal({"up", "--shards", "3"}, "made with --shards 2");
  ExpectRefusal({"up", "--mode", "async"}, "made with --mode 2");
  ExpectRefusal({"up", "--durability", "memory"}, "made with --durability disk");
}

TEST_F(Up, StartsOnlyWhatIsMissingAndOnlyOnce) {
  std::jthread other([&] { Succeed({"up", "--shards", "1"}); });
  Succeed({"up", "--shards", "1"});
  other.join();
  LocalCluster nodes = LocalCluster::Open(job(), {.owned = false});
  const auto untouched = nodes.Pid("shard0-b");
  nodes.Kill("shard0-a");
  EXPECT_EQ(NodeStatus("shard0-a")["state"], "down");
  Succeed({"up"});
  EXPECT_EQ(nodes.Pid("shard0-b"), untouched);
  EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
}

TEST_F(Up, SupervisesWhenAskedUntilDown) {
  Succeed({"up", "--shards", "1", "--supervise"});
  LocalCluster nodes = LocalCluster::Open(job(), {.owned = false});
  for (const char* name : {"shard0-a", "coordinator1", "etcd2"}) nodes.Kill(name);
  EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
  Succeed({"down"});
  std::this_thread::sleep_for(1s);
  for (const LocalNode& node : nodes.nodes()) EXPECT_FALSE(nodes.Pid(node.name)) << node.name;
}

TEST_F(Up, RefusesBadOptionsBeforeMakingAJob) {
  ExpectRefusal({"up", "--shards", "0"}, "shards must be from 1");
  ExpectRefusal({"up", "--mode", "fast"}, "not 'fast'");
  ExpectRefusal({"up", "--set", "stuck_timout=3"}, "unknown setting 'stuck_timout'");
  ExpectRefusal({"up", "--min-workers", "0"}, "min_workers must be");
  const Finished limited =
      RunToEnd({"sh", "-c", R"(ulimit -n 100; exec "$0" up --shards 64 --job "$1")",
                PacelineProgram(), job()});
  EXPECT_NE(limited.exit_code, 0);
  EXPECT_THAT(limited.output, HasSubstr("ulimit -n"));
  EXPECT_FALSE(fs::exists(fs::path(job()) / kJobFileName));
}

TEST_F(Up, NamesATooNarrowRangeOfPorts) {
  const auto with_few_ports = [&](const std::string& command) {
    return RunToEnd({"unshare", "--map-root-user", "--net", "sh", "-c",
                     "echo 40000 40099 >/proc/sys/net/ipv4/ip_local_port_range && " + command,
                     PacelineProgram(), job()});
  };
  if (with_few_ports("true").exit_code != 0) {
    GTEST_SKIP() << "this machine allows no network namespace with settings of its own";
  }
  const Finished limited = with_few_ports(R"(exec "$0" up --shards 64 --job "$1")");
  EXPECT_NE(limited.exit_code, 0);
  EXPECT_THAT(limited.output, HasSubstr("net.ipv4.ip_local_port_range allows 100"));
  EXPECT_FALSE(fs::exists(fs::path(job()) / kJobFileName));
}

using Cluster = CliTest;

TEST_F(Cluster, IsClosedToOtherUsers) {
  StartCluster({.shards = 1});
  EXPECT_EQ(fs::status(job()).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(cluster().job().secret_file).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  const std::string plain = "http://" + cluster().node("etcd0").address;
  EXPECT_THROW(EtcdClient({{plain}}).Read("key"), Unavailable);
  EXPECT_EQ(EtcdClient({cluster().job().etcd.endpoints, cluster().job().etcd.tls, 30s}).Read("key"),
            "");
}

TEST_F(Cluster, IsNotStoppedThroughACopyOfItsFolder) {
  StartCluster({.shards = 1});
  const fs::path copy = scratch() / "copy";
  fs::create_directory(copy);
  for (const char* name : {"job.toml", "secret", "run"})
    fs::copy(fs::path(job()) / name, copy / name);
  LocalCluster::Open(copy, {.owned = false}).Down();
  for (const LocalNode& node : cluster().nodes()) EXPECT_TRUE(cluster().Pid(node.name));
}

TEST_F(Cluster, NamesANodeThatCannotStart) {
  const auto sabotage = [](const LocalNode& node, Launch& launch) {
    if (node.name == "shard0-c") launch.arguments = {"sh", "-c", "echo disk on fire"};
  };
  EXPECT_THAT(
      [&] { StartCluster({.shards = 1}, {.edit = sabotage}); },
      testing::ThrowsMessage<Error>(testing::AllOf(HasSubstr("shard0-c"), HasSubstr("on fire"))));
}

class EtcdLoss : public CliTest, public testing::WithParamInterface<int> {};

TEST_P(EtcdLoss, MembersThatComeBackEmptyAreAddedAfresh) {
  StartCluster({.shards = 1});
  PushOne();
  const auto member_ids = [&] {
    std::set<uint64_t> ids;
    EtcdClient etcd({cluster().job().etcd.endpoints, cluster().job().etcd.tls, 30s});
    for (const EtcdMember& member : etcd.Members()) ids.insert(member.id);
    return ids;
  };
  const auto before = member_ids();
  const EtcdOptions& options = cluster().job().etcd;
  EtcdClient({options.endpoints, options.tls, 30s}).Swap("history", "", "old");
  for (int i = 0; i < GetParam(); ++i) {
    cluster().Kill("etcd" + std::to_string(i));
    cluster().Wipe("etcd" + std::to_string(i));
  }
  cluster().Up();
  EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
  // With a majority left, the newcomer has a new id. Without, all have, and none keeps the history.
  const bool majority_left = GetParam() == 1;
  EXPECT_EQ(std::ranges::count_if(member_ids(), [&](uint64_t id) { return before.contains(id); }),
            majority_left ? 2 : 0);
  for (const std::string& member : options.endpoints) {
    EXPECT_EQ(EtcdClient({{member}, options.tls, 30s}).Read("history"), majority_left ? "old" : "");
  }
  EXPECT_EQ(member_ids().size(), 3);

  cluster().Kill("etcd2");  // The majority now needs the newcomer.
  PushOne();
  ExpectCount(2);
}

INSTANTIATE_TEST_SUITE_P(Members, EtcdLoss, testing::Values(1, 2, 3));

}  // namespace
}  // namespace paceline

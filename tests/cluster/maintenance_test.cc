#include "admin/status/maintenance.h"

#include "cluster/cli_test.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(CanStop, CountsNoReplicaThatIsFarBehind) {
  Report report;
  report.status.set_active(true);
  report.status.set_can_commit(true);
  report.nodes.push_back({{.name = "coordinator"}, NodeKind::kCoordinator});
  for (const char* name : {"a", "b", "c"})
    report.nodes.push_back({{.name = name}, NodeKind::kServer, 0});
  for (NodeReport& node : report.nodes) node.state = NodeState::kOk;
  report.nodes.back().lags = true;
  EXPECT_EQ(CostOfStopping(report, {"a"}), "shard 0 would have to wait for c to catch up");
  EXPECT_EQ(CostOfStopping(report, {"c"}), "");
}

class Maintenance : public CliTest {
 protected:
  // A busy test machine must not pass for a dead worker.
  static ClusterShape Patient(ClusterShape shape) {
    shape.settings.set_silent_timeout(60);
    shape.settings.set_idle_timeout(60);
    shape.settings.set_stuck_timeout(60);
    return shape;
  }

  // Each shard's slots are in the zones a, b and c.
  static ClusterShape Zoned(uint32_t shards, const std::vector<std::string>& spare_zones) {
    const auto edit = [=](Job& job) {
      size_t spare = 0;
      for (ServerSpec& server : job.servers) {
        server.zone =
            server.shard ? server.name.substr(server.name.size() - 1) : spare_zones[spare++];
      }
    };
    return Patient({.shards = shards, .spares = spare_zones.size(), .edit = edit});
  }

  void StartWithSpares(const ClusterShape& shape) {
    StartCluster(shape);
    ASSERT_TRUE(Eventually([&] { return AllNodesOk(); }));
  }

  bool Serves(const std::string& name, int shard) const {
    auto node = NodeStatus(name);
    return node["shard"] == shard && node["state"] == "ok";
  }
};

TEST_F(Maintenance, RollingRestartDropsNoStep) {
  StartCluster(Patient({.shards = 2}));
  std::map<std::string, pid_t> before;
  for (const LocalNode& node : cluster().nodes()) before[node.name] = *cluster().Pid(node.name);
  Load load(job());
  EXPECT_EQ(Json({"restart", "--rolling"})["restarted"].size(), 9);
  load.AwaitProgress();
  ExpectCount(load.Finish());
  for (const LocalNode& node : cluster().nodes()) {
    EXPECT_EQ(cluster().Pid(node.name).value() == before[node.name], node.kind == NodeKind::kEtcd);
  }
  EXPECT_TRUE(Eventually([&] {
    return cluster().Primary(0) == "shard0-a" && cluster().Primary(1) == "shard1-b";
  })) << "the primaries did not spread out again";
}

TEST_F(Maintenance, NothingIsStoppedAtTheCostOfAMajority) {
  StartCluster({.shards = 2});
  Succeed({"can-stop", "shard1-a", "shard0-b", "coordinator0", "coordinator1", "etcd0"});
  ExpectRefusal({"can-stop", "etcd0", "etcd1"}, "etcd would lose its majority");
  ExpectRefusal({"can-stop", "coordinator0", "coordinator1", "coordinator2"}, "no coordinator");
  ExpectRefusal({"can-stop", "shard9"}, "no node, host or zone is named 'shard9'");

  cluster().Kill("shard1-c");
  const auto pid = cluster().Pid("shard0-b");
  ExpectRefusal({"can-stop", "shard1-a"}, "shard 1 would lose its majority");
  ExpectRefusal({"restart", "--rolling"}, "shard 1 would lose its majority");
  EXPECT_EQ(cluster().Pid("shard0-b"), pid);

  cluster().Kill("shard1-b");
  ASSERT_TRUE(Eventually([&] { return !cluster().Status().can_commit(); }));
  ExpectRefusal({"can-stop", "shard0-a"}, "the job has stopped already");
}

TEST_F(Maintenance, AFolderThatCannotSeeEtcdAnswersForNoHostOrZone) {
  StartCluster(Zoned(1, {}));
  const std::string folder = scratch() / "operator";
  Succeed({"credentials", folder, "--operator"});
  const auto ask = [&](const std::string& place) {
    return RunToEnd({PacelineProgram(), "can-stop", place, "--wait", "--job", folder}).output;
  };
  EXPECT_THAT(ask("a"), HasSubstr("cannot tell whether etcd needs a"));
  EXPECT_THAT(ask("shard0-a"), HasSubstr("Yes"));
}

TEST_F(Maintenance, ADrainedServerIsTheLastResortForAnyCoordinator) {
  StartWithSpares(Zoned(1, {"d", "e"}));
  Succeed({"drain", "a"});
  cluster().Kill(cluster().ActiveCoordinator());
  const auto idle_spares = [&] {
    return std::ranges::count(cluster().Status().spares(), true, &pb::Status::Replica::reachable);
  };
  ASSERT_TRUE(Eventually([&] { return idle_spares() == 2 && Serves("shard0-c", 0); }));
  EXPECT_THAT(Succeed({"drain", "b"}), Not(HasSubstr("vacated earlier")));
  EXPECT_TRUE(Serves("spare1", 0));
  ASSERT_TRUE(Eventually([&] { return idle_spares() == 2; }));
  EXPECT_THAT(Succeed({"drain", "c"}), HasSubstr("shard0-a was vacated earlier"));
}

TEST_F(Maintenance, EverySlotCanMoveUnderLoadAndStaysMoved) {
  StartWithSpares(Patient({.shards = 2, .spares = 3}));
  Load load(job());
  const std::vector<std::string> originals = {"shard1-a", "shard1-b", "shard1-c"};
  for (const std::string& name : originals) {
    Succeed({"move", name});
    cluster().Kill(name);
    cluster().Wipe(name);
    load.AwaitProgress();
  }
  const uint64_t saved = load.Finish();
  ExpectCount(saved);

  cluster().Down();
  cluster().Wipe("spare1");  // It must learn its shard again, as well as its data.
  cluster().Up();
  EXPECT_TRUE(Eventually([&] { return Serves("spare1", 1) && AllNodesOk(); }));
  EXPECT_EQ(NodeStatus("shard1-a")["shard"], nullptr);
  ExpectRefusal({"move", "shard0-a", "--to", "shard1-a"}, "not a running spare that is free");
  Succeed({"move", "spare2", "--to", "shard1-a"});
  cluster().Kill("spare0");
  PushOne();
  ExpectCount(saved + 1);
}

TEST_F(Maintenance, ASpareCanBeAddedToARunningJob) {
  StartCluster({.shards = 1});
  PushOne();
  Job larger = cluster().job();
  const std::string host = ParseAddress(larger.servers[0].address).host;
  larger.servers.push_back(
      {{.name = "late", .address = host + ":11999", .data_dir = scratch() / "late"}});
  SaveJob(larger);
  Process late = Process::Spawn(
      {.arguments = {PacelineProgram(), "server", "--job", job(), "--name", "late"}});
  EXPECT_TRUE(Eventually([&] { return Paceline({"move", "shard0-a"}).exit_code == 0; }));
  for (const char* name : {"shard0-a", "shard0-b"}) cluster().Kill(name);
  PushOne();
  ExpectCount(2);
  late.Kill();
}

TEST_F(Maintenance, ALoneReplicaCanMove) {
  StartWithSpares(Patient({.shards = 1, .replicas = 1, .spares = 1}));
  Load load(job());
  Succeed({"move", "shard0-a"});
  cluster().Kill("shard0-a");
  load.AwaitProgress();
  ExpectCount(load.Finish());
}

TEST_F(Maintenance, ASpareOfTheRightZoneFillsInByItself) {
  ClusterShape shape = Zoned(1, {"a", "b", "c"});
  shape.settings.set_replace_timeout(3);
  StartWithSpares(shape);
  Load load(job());
  cluster().Kill("shard0-b");
  cluster().Kill(cluster().ActiveCoordinator());
  EXPECT_TRUE(Eventually([&] { return Serves("spare1", 0); }));
  EXPECT_TRUE(Eventually([&] {
    return Succeed({"events"}).find("spare1 has replaced shard0-b") != std::string::npos;
  }));
  cluster().Kill("shard0-a");
  load.AwaitProgress();
  ExpectCount(load.Finish());
}

TEST_F(Maintenance, AMoveToASpareThatDiesIsCalledOff) {
  ClusterShape shape = Patient({.shards = 1, .spares = 1});
  shape.settings.set_replace_timeout(3);
  StartWithSpares(shape);
  // With its folder in use, the spare stops as soon as it is given a shard.
  Process lock = Process::Spawn(
      {.arguments = {"flock", "--no-fork", cluster().node("spare0").data_dir, "sleep", "600"}});
  Load load(job());
  ExpectRefusal({"move", "shard0-a"}, "no running spare");
  EXPECT_THAT(Succeed({"events"}), Not(HasSubstr("has replaced")));
  EXPECT_TRUE(Serves("shard0-a", 0));
  lock.Kill();
  ExpectCount(load.Finish());
}

TEST_F(Maintenance, DrainMovesBothOfAShardsReplicasInAZoneOrNeither) {
  const auto edit = [](Job& job) {
    const std::array zones = {"a", "a", "b", "b", "c", "c", "c", "d"};
    for (size_t i = 0; i < zones.size(); ++i) job.servers.at(i).zone = zones[i];
  };
  StartWithSpares(Patient({.shards = 1, .replicas = 5, .spares = 3, .edit = edit}));
  const auto await_spares = [&](int count) {
    ASSERT_TRUE(Eventually([&] {
      return std::ranges::count(cluster().Status().spares(), true,
                                &pb::Status::Replica::reachable) == count;
    }));
  };
  cluster().Kill("spare2");
  await_spares(2);
  ExpectRefusal({"drain", "a"}, "majority of shard 0 in one zone");
  cluster().Kill("spare1");
  await_spares(1);
  ExpectRefusal({"drain", "a"}, "no running spare");
  EXPECT_THAT(Succeed({"events"}), Not(HasSubstr("to replace")));

  cluster().Start("spare2");
  await_spares(2);
  Load load(job());
  EXPECT_EQ(Json({"drain", "a"})["vacated"].size(), 2);
  ExpectCount(load.Finish());
}

TEST_F(Maintenance, DrainMovesAllOfAZoneOrNone) {
  StartWithSpares(Zoned(2, {"a", "b", "d", "d"}));
  Load load(job());
  Succeed({"drain", "a"});
  EXPECT_TRUE(Serves("spare2", 0));
  EXPECT_TRUE(Serves("spare3", 1));
  ExpectRefusal({"move", "shard0-c", "--to", "spare1"}, "majority of shard 0 in one zone");

  for (const char* name : {"shard0-a", "shard1-a"}) cluster().Kill(name);
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::count(cluster().Status().spares(), true, &pb::Status::Replica::reachable) ==
           2;
  }));
  ExpectRefusal({"drain", "b"}, "no running spare is free to take the slot of shard1-b");
  load.AwaitProgress();
  EXPECT_EQ(NodeStatus("spare0")["shard"], nullptr);
  ExpectCount(load.Finish());
}

}  // namespace
}  // namespace paceline

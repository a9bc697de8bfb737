// A job in memory is stopped only once it is saved.
#include <sys/resource.h>

#include <csignal>

#include "cluster/cli_test.h"
#include "runtime/config/save_report.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class Saving : public CliTest {
 protected:
  void SetUp() override {
    // A write past a limit on files' sizes then fails, as on a full disk.
    const auto survive_limits = [](const LocalNode&, Launch& launch) {
      launch.arguments.insert(launch.arguments.begin(), {"env", "--ignore-signal=XFSZ"});
    };
    StartCluster({.shards = 1, .durability = Durability::kMemory}, {.edit = survive_limits});
    PushOne();
  }

  void LimitFiles(rlim_t bytes) {
    const rlimit limit{bytes, RLIM_INFINITY};
    for (const ServerSpec& server : cluster().job().servers) {
      ASSERT_EQ(prlimit(cluster().Pid(server.name).value(), RLIMIT_FSIZE, &limit, nullptr), 0);
    }
  }
};

TEST_F(Saving, DownLeavesAJobRunningUntilItCanBeSaved) {
  cluster().StartCheckpoints(1h);
  Load load(job());
  LimitFiles(8192);
  const Finished refused = Paceline({"down"});
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_THAT(refused.output, AllOf(HasSubstr("shard0-a could not save"), HasSubstr("too large"),
                                    HasSubstr("still running"), HasSubstr("--force")));
  EXPECT_TRUE(cluster().Pid("_checkpointer"));
  load.AwaitProgress();
  const uint64_t steps = 1 + load.Finish();

  LimitFiles(RLIM_INFINITY);
  EXPECT_THAT(Succeed({"down"}), HasSubstr("Its data is kept"));
  cluster().Up();
  ExpectCount(steps);
}

TEST_F(Saving, WhatComesAfterASaveIsSavedToo) {
  for (const ServerSpec& server : cluster().job().servers) cluster().Save(server.name, 60s);
  PushOne();
  for (const ServerSpec& server : cluster().job().servers) cluster().Stop(server.name);
  cluster().Up();
  ExpectCount(2);
}

TEST_F(Saving, DownNoticesADeletedFolderAndStopsWhenForced) {
  for (const ServerSpec& server : cluster().job().servers) fs::remove_all(server.data_dir);
  ExpectRefusal({"down"}, "No such file");
  ExpectCount(1);
  EXPECT_THAT(Succeed({"down", "--force"}), HasSubstr("may have lost data"));
  for (const LocalNode& node : cluster().nodes()) EXPECT_FALSE(cluster().Pid(node.name));
}

TEST_F(Saving, DownDoesNotSayThatACrashedJobIsKept) {
  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  EXPECT_THAT(Succeed({"down"}), HasSubstr("no replica of shard 0 was running"));
}

TEST_F(Saving, DownDoesNotCountAReplicaThatLacksTheLastSteps) {
  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  cluster().Start("shard0-a");
  ASSERT_TRUE(
      Eventually([&] { return ReadSaveReport(cluster().Pid("shard0-a").value()).has_value(); }));
  EXPECT_THAT(Succeed({"down"}), HasSubstr("no running replica of shard 0 held the last version"));
}

TEST_F(Saving, DownWaitsForReplicasThatAreStillStarting) {
  Succeed({"down"});
  const auto start_late = [](const LocalNode& node, Launch& launch) {
    if (node.kind == NodeKind::kServer)
      launch.arguments.insert(launch.arguments.begin(), {"sh", "-c", "sleep 5; exec \"$@\"", "-"});
  };
  LocalCluster slow = LocalCluster::Open(job(), {.owned = false, .edit = start_late});
  EXPECT_THROW(slow.Up(1s), Error);
  EXPECT_THAT(Succeed({"down"}), HasSubstr("Its data is kept"));
}

TEST_F(Saving, AMajorityThatHasCaughtUpIsEnoughWithoutEtcd) {
  for (const NodeSpec& member : cluster().job().etcd_members) cluster().Kill(member.name);
  EXPECT_THAT(Succeed({"down"}), HasSubstr("Its data is kept"));
  cluster().Up();
  ExpectCount(1);
}

TEST_F(Saving, ARollingRestartStopsNoReplicaThatCannotSave) {
  LimitFiles(8192);
  ExpectRefusal({"restart", "--rolling"}, "could not save");
  EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
  ExpectCount(1);
  Succeed({"down", "--force"});
}

TEST_F(Saving, SigtermEndsWithAFailureIfNothingWasSaved) {
  LimitFiles(8192);
  Process server = cluster().Find("shard0-a").value();
  server.Signal(SIGTERM);
  EXPECT_EQ(server.Wait(), 1);

  Process schedule =
      Process::Spawn({.arguments = {PacelineProgram(), "checkpoint", scratch() / "series", "--job",
                                    job(), "--every", "600", "--at-exit", "--timeout", "2"},
                      .output = scratch() / "schedule.log"});
  ASSERT_TRUE(Eventually([&] { return fs::exists(scratch() / "series/checkpoint-000001"); }));
  cluster().Kill("shard0-b");
  schedule.Signal(SIGTERM);
  EXPECT_EQ(schedule.Wait(), 1);
}

}  // namespace
}  // namespace paceline

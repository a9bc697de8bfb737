// A local cluster that has gone on from old disks, and meets a later disk again.
#include <filesystem>
#include <regex>

#include "cluster/cli_test.h"
#include "runtime/config/founding.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class OldDisks : public CliTest {
 protected:
  static constexpr const char* kReplica = "shard0-a";

  // The job reaches a count of 2, and is stopped. "old" has its data as at a count of 1.
  void SetUp() override {
    StartCluster({.shards = 1});
    PushOne();
    Stop();
    fs::copy(data(), scratch() / "old", fs::copy_options::recursive);
    cluster().Up();
    PushOne();
    Stop();
  }

  void AwaitEveryReplica() {
    EXPECT_TRUE(Eventually([&] {
      const pb::Status status = cluster().Status();
      return status.can_commit() &&
             std::ranges::all_of(status.replicas(), [&](const auto& replica) {
               return replica.applied_version() == status.version();
             });
    }));
  }

  void Stop() {
    AwaitEveryReplica();
    cluster().Down();
  }

  void GoOnFromOldDisks() {
    fs::rename(data(), scratch() / "later");
    fs::rename(scratch() / "old", data());
    cluster().Up();
    ExpectCount(1);
    AwaitEveryReplica();
  }

  void PutBack(const std::string& from, const std::string& node) {
    fs::remove_all(data() / node);
    fs::rename(scratch() / from / node, data() / node);
  }

  void ReturnWithLaterDisk() {
    cluster().Kill(kReplica);
    PutBack("later", kReplica);
    cluster().Start(kReplica);
  }

  // Returns what the job then waits for.
  std::string StartUntilItWaitsFor(const std::string& text) {
    for (const LocalNode& node : cluster().nodes()) cluster().Start(node.name);
    std::string waiting_for;
    EXPECT_TRUE(Eventually([&] {
      waiting_for = cluster().Status().waiting_for();
      return waiting_for.find(text) != std::string::npos;
    })) << waiting_for;
    return waiting_for;
  }

  void AwaitSettingAside(const std::string& node) {
    const auto is_aside = [](const fs::path& file) {
      return file.filename().string().starts_with("set-aside-");
    };
    EXPECT_TRUE(Eventually(
        [&] { return std::ranges::any_of(fs::directory_iterator(data() / node), is_aside); }));
    EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
  }

  fs::path data() const { return fs::path(job()) / "data"; }
};

TEST_F(OldDisks, ALaterDiskWinsWhileTheJobHasSavedNothingWithoutIt) {
  GoOnFromOldDisks();
  ReturnWithLaterDisk();
  AwaitSettingAside("shard0-b");
  ExpectCount(2);
}

class OldDisksAndASpare : public OldDisks {
 protected:
  // Likewise, but the spare has taken a slot between the two.
  void SetUp() override {
    StartCluster({.shards = 1, .spares = 1});
    PushOne();
    Stop();
    fs::copy(data(), scratch() / "old", fs::copy_options::recursive);
    cluster().Up();
    ASSERT_TRUE(Eventually([&] { return AllNodesOk(); }));
    Succeed({"move", kReplica});
    PushOne();
    Stop();
  }
};

TEST_F(OldDisksAndASpare, ALaterDiskWinsThoughItsServerHasNoSlot) {
  GoOnFromOldDisks();
  // The job's generations pass the later disk's, so that nothing but its history sets it apart.
  for (int restart = 0; restart < 3; ++restart) {
    Stop();
    cluster().Up();
  }
  cluster().Kill("spare0");
  PutBack("later", "spare0");
  cluster().Start("spare0");
  AwaitSettingAside("shard0-b");
  ExpectCount(2);
}

TEST_F(OldDisks, ALaterDiskIsSetAsideOnceTheRunningJobHasSavedSteps) {
  GoOnFromOldDisks();
  PushOne();
  PushOne();
  ReturnWithLaterDisk();
  AwaitSettingAside(kReplica);
  ExpectCount(3);
}

class TwoHistories : public OldDisks, public testing::WithParamInterface<bool> {};

TEST_P(TwoHistories, StopTheJobUntilTheOperatorChooses) {
  GoOnFromOldDisks();
  PushOne();
  PushOne();
  Stop();
  PutBack("later", kReplica);
  const std::string waiting_for = StartUntilItWaitsFor("choose a history");
  ExpectRefusal({"go-on"}, "choose a history");
  ExpectRefusal({"go-on", "--history", "1"}, "choose a history");
  const std::string holder = GetParam() ? kReplica : "shard0-[bc]";
  std::smatch id;
  ASSERT_TRUE(std::regex_search(waiting_for, id, std::regex(R"(history (\d+) [^)]* )" + holder)));
  EXPECT_THAT(Succeed({"go-on", "--history", id[1]}), HasSubstr("This gives up history"));
  AwaitSettingAside(GetParam() ? "shard0-b" : kReplica);
  cluster().Down();
  cluster().Up();
  ExpectCount(GetParam() ? 2 : 3);
}

INSTANTIATE_TEST_SUITE_P(EitherOne, TwoHistories, testing::Bool());

TEST_F(OldDisks, OnlyTheOperatorGivesUpACommitThatTheRecordAloneShows) {
  for (const char* replica : {"shard0-a", "shard0-b", "shard0-c"}) PutBack("old", replica);
  StartUntilItWaitsFor("a replica of shard 0 that holds version");
  EXPECT_THAT(Succeed({"go-on"}), HasSubstr("This gives up the versions up to"));
  ExpectCount(1);
}

TEST_F(OldDisks, RunningServersMarkAFolderThatWasReplaced) {
  cluster().Up();
  fs::remove(fs::path(job()) / "job.founded");
  EXPECT_TRUE(Eventually([&] { return IsMarkedAsFounded(LoadJob(job())); }));
}

}  // namespace
}  // namespace paceline

// What becomes of a job whose folder is copied, moved or renamed.
#include <csignal>
#include <map>
#include <ranges>

#include "cluster/cli_test.h"
#include "runtime/config/files.h"
#include "runtime/config/rescue_notice.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Folder : public CliTest {
 protected:
  void TearDown() override {
    for (const fs::path& folder : fs::directory_iterator(scratch())) {
      Run(folder, {"down", "--force"});
    }
  }

  static Finished Run(const fs::path& folder, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), PacelineProgram());
    arguments.insert(arguments.end(), {"--job", folder});
    return RunToEnd(arguments);
  }

  static void Must(const fs::path& folder, const std::vector<std::string>& arguments) {
    const Finished finished = Run(folder, arguments);
    EXPECT_EQ(finished.exit_code, 0) << arguments[0] << ": " << finished.output;
  }

  static void Add(const fs::path& folder, float value) {
    Worker worker = connect(folder, "w", 60s);
    worker.begin(60s).push({{worker.dense("sum", 1), {}, std::span(&value, 1)}}).wait(60s);
  }

  static float Sum(const fs::path& folder) {
    Observer observer = observe(folder);
    const Table table = observer.table("sum", 60s);
    return observer.read({{table}}, 60s)[table][0];
  }

  fs::path Copy(const fs::path& from, const char* name, const char* flags = "-a") const {
    EXPECT_EQ(RunToEnd({"cp", flags, from, scratch() / name}).exit_code, 0);
    return scratch() / name;
  }

  void MakeStoppedJob(const char* durability = "disk") {
    Must(job(), {"up", "--shards", "1", "--durability", durability});
    Add(job(), 1);
    Must(job(), {"down"});
  }

  static void ExpectApart(const fs::path& one, const fs::path& other) {
    const float before = Sum(one);
    const float others_before = Sum(other);
    Add(one, 10);
    Add(other, 1000);
    EXPECT_EQ(Sum(one), before + 10);
    EXPECT_EQ(Sum(other), others_before + 1000);
  }
};

TEST_F(Folder, ACopyCannotReachTheOriginalAndStartsAsAJobOfItsOwn) {
  MakeStoppedJob();
  const fs::path copy = Copy(job(), "copy");
  Must(job(), {"up"});
  Add(job(), 1);
  LocalCluster::Open(job(), {.owned = false}).Kill("shard0-b");
  EXPECT_THAT([&] { Add(copy, 5); }, ThrowsMessage<InvalidArgument>(HasSubstr("is a copy of")));
  EXPECT_THAT(Run(copy, {"mode", "async"}).output, HasSubstr("is a copy of"));
  EXPECT_THAT(Run(copy, {"server", "--name", "shard0-b"}).output, HasSubstr("is a copy of"));

  Must(copy, {"up"});
  EXPECT_EQ(Sum(copy), 1);
  EXPECT_EQ(Sum(job()), 2);
  ExpectApart(job(), copy);
  EXPECT_EQ(NodeStatus("shard0-b")["state"], "down");
  EXPECT_NE(LoadJob(copy).credentials.job_id, LoadJob(job()).credentials.job_id);

  Must(copy, {"down"});
  const fs::path second = Copy(copy, "second");
  Must(second, {"up"});
  EXPECT_EQ(Sum(second), 1001);
}

TEST_F(Folder, ACopyThatStartsFirstLeavesTheOriginalItsCredentialsAndItsFiles) {
  MakeStoppedJob();
  Must(job(), {"credentials", scratch() / "workers"});
  const fs::path copy = Copy(job(), "copy", "-al");
  Must(copy, {"up"});
  Add(copy, 100);
  Must(job(), {"up"});
  EXPECT_EQ(Sum(scratch() / "workers"), 1);
  ExpectApart(scratch() / "workers", copy);
}

TEST_F(Folder, ACopyStaysApartFromAnOriginalThatWasRenamed) {
  MakeStoppedJob("memory");
  const fs::path copy = Copy(job(), "copy");
  const fs::path renamed = scratch() / "renamed";
  fs::rename(job(), renamed);
  Must(renamed, {"up"});
  EXPECT_THAT([&] { Add(copy, 5); }, ThrowsMessage<InvalidArgument>(HasSubstr("is in use")));
  Must(copy, {"up"});
  EXPECT_EQ(Sum(copy), 1);
  ExpectApart(renamed, copy);
}

TEST_F(Folder, TwoHeirsOfOneJobNeverRunAsOne) {
  MakeStoppedJob();
  const fs::path first = Copy(job(), "first");
  const fs::path second = Copy(job(), "second");
  fs::remove_all(job());
  Must(first, {"up"});
  Must(first, {"down"});
  Must(second, {"up"});
  EXPECT_THROW(Add(first, 5), InvalidArgument);
  EXPECT_THAT(Run(first, {"up"}).output, HasSubstr("delete " + (first / "home").string()));
  fs::remove(first / "home");
  Must(first, {"up"});
  ExpectApart(first, second);
}

TEST_F(Folder, AMoveToAnotherDiskKeepsCredentialsAndCopiedJobFilesValid) {
  MakeStoppedJob();
  Must(job(), {"credentials", scratch() / "workers"});
  const fs::path bare = scratch() / "bare";
  fs::create_directory(bare);
  for (const char* name : {"job.toml", "secret"}) fs::copy(fs::path(job()) / name, bare / name);
  const fs::path moved = Copy(job(), "moved");
  fs::remove_all(job());

  Must(moved, {"up"});
  Add(scratch() / "workers", 1);
  Add(bare, 1);
  EXPECT_THAT(Run(bare, {"up"}).output, HasSubstr("a job file, but no data"));
  EXPECT_EQ(Sum(moved), 3);
}

TEST_F(Folder, AJobRunsOnAndIsSavedThroughARename) {
  Must(job(), {"up", "--shards", "1", "--durability", "memory", "--supervise"});
  Add(job(), 1);
  const fs::path renamed = scratch() / "renamed";
  fs::rename(job(), renamed);
  LocalCluster nodes = LocalCluster::Open(renamed, {.owned = false});
  for (const char* name : {"coordinator0", "coordinator1", "coordinator2"}) nodes.Kill(name);
  Add(renamed, 1);
  Must(renamed, {"down"});
  Must(renamed, {"export", renamed / "model", "--from", renamed / "checkpoints"});
  EXPECT_FALSE(fs::exists(job()));
  Must(renamed, {"up"});
  EXPECT_EQ(Sum(renamed), 2);
}

// As `mv` does it across file systems.
class MovedFolder : public Folder {
 protected:
  fs::path moved() const { return scratch() / "moved"; }

  // Returns the nodes, by name. The `killed` get no moment after the deletion.
  std::map<std::string, Process> Move(const std::function<void()>& meanwhile,
                                      const std::vector<std::string>& killed = {}) {
    const LocalCluster cluster = LocalCluster::Open(job(), {.owned = false});
    std::map<std::string, Process> nodes;
    for (const LocalNode& node : cluster.nodes())
      nodes.emplace(node.name, cluster.Find(node.name).value());
    const auto processes = std::views::values(nodes);
    // So that no file comes or goes under `cp` or the removal.
    const auto while_paused = [&](const std::function<void()>& work) {
      for (const Process& process : processes) process.Signal(SIGSTOP);
      EXPECT_TRUE(Eventually([&] { return std::ranges::all_of(processes, &Process::Paused); }));
      work();
      for (const Process& process : processes) process.Signal(SIGCONT);
    };
    while_paused([&] { Copy(job(), "moved"); });
    meanwhile();
    while_paused([&] {
      fs::remove_all(job());
      for (const std::string& name : killed) nodes.at(name).Kill();
    });
    return nodes;
  }
};

TEST_F(MovedFolder, SavesNothingMoreAndLosesNothingToAKill) {
  Must(job(), {"up", "--shards", "1", "--spares", "2"});
  Must(job(), {"credentials", scratch() / "operator", "--operator"});
  Add(job(), 1);
  const fs::path place = RescueNotice(ReadJobFile(job())).place();
  auto nodes = Move([&] { Add(job(), 1); });
  EXPECT_NE(Run(scratch() / "operator", {"mode", "async", "--timeout", "1"}).exit_code, 0);
  for (const char* name : {"shard0-a", "shard0-b", "shard0-c", "spare0", "spare1"})
    EXPECT_TRUE(Eventually([&] { return exists(place / name); })) << name;
  for (auto& [name, process] : nodes) process.Kill();
  Must(moved(), {"up"});
  EXPECT_EQ(Sum(moved()), 2);
  EXPECT_FALSE(exists(place));
}

TEST_F(MovedFolder, LosesNothingThoughItsReplicasEndWithTheirFiles) {
  Must(job(), {"up", "--shards", "1"});
  Add(job(), 1);
  const fs::path links = RescueNotice(ReadJobFile(job())).links();
  const auto fill_segments = [&] {
    Worker worker = connect(job(), "ballast", 60s);
    const Table table = worker.dense("ballast", 2'000'000);
    const std::vector<float> ones(table.size, 1);
    for (int i = 0; i < 12; ++i) worker.begin(60s).push({{table, {}, ones}}).wait(60s);
  };
  auto nodes = Move(
      [&] {
        fill_segments();
        Add(job(), 1);
      },
      {"shard0-a", "shard0-b", "shard0-c"});
  for (auto& [name, process] : nodes) process.Kill();
  Must(moved(), {"up"});
  EXPECT_EQ(Sum(moved()), 2);
  EXPECT_FALSE(exists(links));
}

TEST_F(Folder, ABackupOfARunningJobTakesNothingLaterAndLeavesNothingBehind) {
  Must(job(), {"up", "--shards", "1", "--replicas", "1"});
  Add(job(), 1);
  const fs::path links = RescueNotice(ReadJobFile(job())).links();
  EXPECT_FALSE(exists(links));
  const fs::path backup = Copy(job(), "backup");
  Add(job(), 1);
  Must(backup, {"up"});
  EXPECT_EQ(Sum(backup), 1);
  Must(backup, {"down"});
  EXPECT_TRUE(exists(links / "shard0-a"));
  Must(job(), {"down"});
  EXPECT_FALSE(exists(links));
}

TEST_F(MovedFolder, GoesOnOnlyIfForcedWhenItsReplicasEndedBeforeTheirFiles) {
  Must(job(), {"up", "--shards", "1"});
  Add(job(), 1);
  // Nothing can be linked there.
  WritePrivateFile(RescueNotice(ReadJobFile(job())).links(), "");
  auto nodes = Move([] {}, {"shard0-a", "shard0-b"});
  for (const char* command : {"up", "down"}) {
    const Finished refused = Run(moved(), {command});
    EXPECT_NE(refused.exit_code, 0);
    EXPECT_THAT(refused.output, HasSubstr("moved to another file system"));
  }
  EXPECT_THAT(Run(moved(), {"down", "--force"}).output, HasSubstr("may have lost data"));
  EXPECT_FALSE(nodes.at("coordinator0").Running());
  Must(moved(), {"up"});
  EXPECT_EQ(Sum(moved()), 1);
}

TEST_F(MovedFolder, DownFetchesTheSegmentsSnapshotsAndSlotsThatCameAfterTheCopy) {
  Must(job(), {"up", "--shards", "1", "--spares", "2"});
  Must(job(), {"credentials", scratch() / "operator", "--operator"});
  Add(job(), 1);
  auto nodes = Move(
      [&] {
        {
          Worker worker = connect(job(), "ballast", 60s);
          const Table table = worker.dense("ballast", 2'000'000);
          const std::vector<float> ones(table.size, 1);
          for (int i = 0; i < 5; ++i) worker.begin(60s).push({{table, {}, ones}}).wait(60s);
        }
        Must(job(), {"move", "shard0-a"});
        Add(job(), 1);
      },
      {"shard0-b"});
  EXPECT_NE(Run(scratch() / "operator", {"mode", "async", "--timeout", "1"}).exit_code, 0);
  EXPECT_THAT(Run(moved(), {"down"}).output, HasSubstr("Its data is kept"));
  for (auto& [name, process] : nodes) EXPECT_FALSE(process.Running()) << name;
  Must(moved(), {"up"});
  EXPECT_EQ(Sum(moved()), 2);
}

TEST_F(MovedFolder, DownHasAJobInMemorySaveInTheNewFolder) {
  Must(job(), {"up", "--shards", "1", "--spares", "2", "--durability", "memory"});
  Add(job(), 1);
  Must(job(), {"down"});
  Must(job(), {"up", "--checkpoint-every", "0"});
  auto nodes = Move([&] {
    Must(job(), {"move", "shard0-a"});
    Add(job(), 1);
  });
  EXPECT_THAT(Run(moved(), {"down"}).output, HasSubstr("Its data is kept"));
  for (auto& [name, process] : nodes) EXPECT_FALSE(process.Running()) << name;
  Must(moved(), {"up"});
  LocalCluster::Open(moved(), {.owned = false}).Kill("shard0-b");
  Add(moved(), 1);
  EXPECT_EQ(Sum(moved()), 3);
}

TEST_F(Folder, DownStopsAServerThatTheJobFileHasLostAndNamesOneThatItCannotFind) {
  Must(job(), {"up", "--shards", "1", "--spares", "1"});
  const LocalCluster nodes = LocalCluster::Open(job(), {.owned = false});
  Process spare = nodes.Find("spare0").value();
  Process hidden = nodes.Find("coordinator0").value();
  Job without_spare = nodes.job();
  without_spare.servers.pop_back();
  SaveJob(without_spare);
  fs::remove(fs::path(job()) / "run/coordinator0.pid");
  ExpectRefusal({"down"}, "a node still runs");
  EXPECT_FALSE(spare.Running());
  hidden.Kill();
  Must(job(), {"down"});
}

TEST_F(Folder, ACopyKeepsSlotsThatHaveMoved) {
  Must(job(), {"up", "--shards", "1", "--spares", "2"});
  Add(job(), 1);
  Must(job(), {"move", "shard0-a"});
  Must(job(), {"move", "shard0-b"});
  Add(job(), 1);
  Must(job(), {"down"});
  const fs::path copy = Copy(job(), "copy");
  Must(job(), {"up"});
  Must(copy, {"up", "--timeout", "60"});
  EXPECT_EQ(Sum(copy), 2);
  ExpectApart(job(), copy);
}

TEST_F(Folder, ACopyWithoutDataOfItsOwnIsRefused) {
  Must(job(), {"up", "--shards", "1", "--durability", "memory", "--checkpoint-every", "0"});
  Add(job(), 1);
  EXPECT_THAT(Run(Copy(job(), "early"), {"up"}).output, HasSubstr("only in memory"));

  Must(job(), {"down"});
  fs::rename(fs::path(job()) / "data", scratch() / "disk");
  fs::create_directory_symlink(scratch() / "disk", fs::path(job()) / "data");
  EXPECT_THAT(Run(Copy(job(), "linked"), {"up"}).output, HasSubstr("with the original"));
  Must(job(), {"up"});
  EXPECT_EQ(Sum(job()), 1);
}

TEST_F(Folder, WorkersCredentialsCanLookButNotChange) {
  MakeStoppedJob();
  Must(job(), {"certs"});
  Must(job(), {"up"});
  const fs::path workers = scratch() / "workers";
  Must(job(), {"credentials", workers});
  Must(job(), {"credentials", scratch() / "operator", "--operator"});
  EXPECT_THAT(Run(workers, {"status"}).output, HasSubstr("3 of 3 ok, 1 primary"));
  Must(workers, {"events"});
  Must(workers, {"set"});
  Must(workers, {"can-stop", "shard0-a"});

  const auto contents = [](const fs::path& folder) {
    std::map<fs::path, std::string> files;
    for (const fs::path& file : fs::directory_iterator(folder)) files[file] = ReadFile(file);
    return files;
  };
  const std::vector<std::vector<std::string>> for_nodes = {
      {"certs"}, {"server", "--name", "shard0-a"}, {"coordinator", "--name", "coordinator0"}};
  for (const fs::path& folder : {workers, scratch() / "operator"}) {
    const auto before = contents(folder);
    for (const auto& command : for_nodes) {
      EXPECT_THAT(Run(folder, command).output, HasSubstr("needs the job's node credentials"));
    }
    EXPECT_EQ(contents(folder), before);
  }
  EXPECT_THAT(Run(workers, {"move", "shard0-a"}).output, HasSubstr("operator credentials"));
  EXPECT_THAT(Run(workers, {"set", "window=2"}).output, HasSubstr("operator credentials"));
}

}  // namespace
}  // namespace paceline

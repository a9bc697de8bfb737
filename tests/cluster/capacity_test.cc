#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "cluster/cli_test.h"

namespace paceline {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kDim = 64;
constexpr uint64_t kBatch = 2000;  // Half a megabyte.

class Capacity : public CliTest {
 protected:
  void SetUp() override {
    StartCluster({.shards = 1, .edit = [](Job& job) { job.resources.memory_bytes = 32 << 20; }});
  }

  static Ticket StartPush(Worker& worker, uint64_t batch) {
    std::vector<uint64_t> keys(kBatch);
    std::iota(keys.begin(), keys.end(), batch * kBatch);
    const Table table = worker.sparse("ads", kDim);
    return worker.begin(60s).push({{table, keys, std::vector<float>(kBatch * kDim, 1)}});
  }

  static void PushRows(Worker& worker, uint64_t batch) { StartPush(worker, batch).wait(60s); }

  float ValueInBatch(uint64_t batch) const {
    Observer observer = observe(job());
    const Table table = observer.table("ads", 60s);
    return observer.read({{table, std::vector{batch * kBatch}}}, 60s)[table][0];
  }
};

TEST_F(Capacity, AFullShardWarnsThenRefusesNewRowsButTrainsOldOnes) {
  uint64_t saved = 0;
  Worker worker = connect(job(), "w", 60s);
  const auto fill = [&] {
    for (; saved < 100; ++saved) PushRows(worker, saved);
  };
  EXPECT_THAT(
      fill, ThrowsMessage<PushRefused>(AllOf(HasSubstr("new rows was refused"),
                                             HasSubstr("16 MB of tables that its memory allows"))));
  EXPECT_GT(saved, 20);
  EXPECT_LT(saved, 33);
  EXPECT_THAT(Succeed({"status"}), HasSubstr("Nearly full"));
  EXPECT_THAT(Succeed({"events"}), HasSubstr("capacity"));

  PushRows(worker, 0);
  EXPECT_EQ(ValueInBatch(0), 2);
  EXPECT_EQ(ValueInBatch(saved - 1), 1);
  EXPECT_EQ(ValueInBatch(saved), 0);

  std::vector<uint64_t> mostly_absent(100 * kBatch);
  std::iota(mostly_absent.begin(), mostly_absent.end(), 0);
  worker.erase(worker.table("ads"), mostly_absent, 60s);
  EXPECT_EQ(ValueInBatch(0), 0);
  EXPECT_TRUE(AllNodesOk());
}

TEST_F(Capacity, AWorkerThatWaitsForNoTicketIsToldOfARefusalOnce) {
  Worker worker = connect(job(), "w", 60s);
  std::vector<Ticket> tickets;
  const auto fill = [&] {
    while (tickets.size() < 200) tickets.push_back(StartPush(worker, tickets.size()));
  };
  ASSERT_THAT(fill, ThrowsMessage<PushRefused>(HasSubstr("new rows was refused")));
  PushRows(worker, 0);
  worker.close(60s);

  EXPECT_EQ(ValueInBatch(0), 2);
  EXPECT_EQ(tickets.back().state(), Ticket::Status::kDropped);
  for (size_t batch = 1; batch < tickets.size(); ++batch) {
    EXPECT_EQ(ValueInBatch(batch), tickets[batch].state() == Ticket::Status::kSaved ? 1 : 0);
  }
}

// In lockstep nothing is applied before every push has been admitted.
TEST_F(Capacity, PushesThatRaceCannotPassTheLimitTogether) {
  constexpr uint64_t kWorkers = 8;
  constexpr uint64_t kRows = 20'000;  // A third of the limit.
  Succeed({"mode", "lockstep"});
  std::vector<Worker> workers;
  workers.reserve(kWorkers);
  for (uint64_t i = 0; i < kWorkers; ++i) {
    workers.push_back(connect(job(), fmt::format("w{}", i), 60s));
  }
  const Table table = workers[0].sparse("ads", kDim);
  std::vector<Ticket> tickets;
  std::vector<uint64_t> keys(kRows);
  for (Worker& worker : workers) {
    std::iota(keys.begin(), keys.end(), tickets.size() * kRows);
    tickets.push_back(worker.begin(60s).push({{table, keys, std::vector<float>(kRows * kDim, 1)}}));
  }
  uint64_t saved = 0;
  for (const Ticket& ticket : tickets) {
    try {
      ticket.wait(60s);
      ++saved;
    } catch (const PushRefused& refusal) {
      EXPECT_THAT(refusal.what(), HasSubstr("new rows was refused"));
    }
  }
  EXPECT_GE(saved, 2);
  EXPECT_LE(saved, 3);
}

TEST_F(Capacity, APushLargerThanTheShardsMemoryIsRefusedBeforeItIsSent) {
  Worker worker = connect(job(), "w", 60s);
  std::vector<uint64_t> keys(100 * kBatch);
  std::iota(keys.begin(), keys.end(), 0);
  const std::vector<float> values(keys.size() * kDim, 1);
  const Table table = worker.sparse("ads", kDim);
  EXPECT_THAT(
      [&] {
        worker.begin(60s).push({{table, keys, values}}).wait(60s);
      },
      ThrowsMessage<PushRefused>(HasSubstr("a push of 50 MB to shard 0 was refused")));
  PushRows(worker, 0);
}

// Such rows take two thirds more in memory than in a checkpoint.
TEST_F(Capacity, NarrowRowsAreMeasuredBeforeARollbackOrAnExpiryChangesAnything) {
  Worker worker = connect(job(), "w", 60s);
  const Table table = worker.sparse("narrow", 1);
  std::vector<uint64_t> keys(20'000);
  const auto fill = [&] {
    for (uint64_t first = 0;; first += keys.size()) {
      std::iota(keys.begin(), keys.end(), first);
      worker.begin(60s).push({{table, keys, std::vector<float>(keys.size(), 1)}}).wait(60s);
    }
  };
  EXPECT_THROW(fill(), PushRefused);
  EXPECT_THAT(Paceline({"table", "set", "narrow", "expire_after=9"}).output,
              HasSubstr("has room for only"));
  const std::string saved = scratch() / "saved";
  Succeed({"checkpoint", saved});
  Succeed({"restore", saved, "--replace"});
  EXPECT_THAT(Succeed({"table", "list", "--json"}),
              HasSubstr(fmt::format("\"rows\":{}", keys.front())));

  LocalCluster smaller = LocalCluster::Create(scratch() / "smaller",
                                              {.shards = 1, .replicas = 1, .edit = [](Job& job) {
                                                 job.resources.memory_bytes = 22 << 20;
                                               }});
  smaller.Up();
  connect(smaller.path(), "w", 60s).dense("kept", 1);
  const auto run = [&](const char* command, const std::string& object, const char* option) {
    return RunToEnd({PacelineProgram(), command, object, option, "--job", smaller.path()}).output;
  };
  EXPECT_THAT(run("restore", saved, "--replace"), HasSubstr("has room for only 11 MB"));
  EXPECT_THAT(run("table", "list", "--json"), HasSubstr("kept"));
}

class ExpiringCapacity : public Capacity {
 protected:
  static bool Saves(Worker& worker, const Table& table, uint64_t batch) {
    std::vector<uint64_t> keys(kBatch);
    std::iota(keys.begin(), keys.end(), batch * kBatch);
    try {
      Step step = worker.begin(60s);
      // Until the step before is applied, its rows are only estimated, and may cost this one its
      // room.
      step.read({{table, std::vector{keys[0]}}}, {.timeout = 60s});
      step.push({{table, keys, std::vector<float>(kBatch * kDim, 1)}}).wait(60s);
      return true;
    } catch (const PushRefused&) {
      return false;
    }
  }
};

TEST_F(ExpiringCapacity, RefusedStepsAgeAFullShardsRowsUntilThereIsRoom) {
  Worker worker = connect(job(), "w", 60s);
  const Table table = worker.sparse("ads", kDim, {.expire_after = 40});
  uint64_t batch = 0;
  while (Saves(worker, table, batch)) ASSERT_LT(++batch, 40);
  int refused = 1;
  while (!Saves(worker, table, batch)) ASSERT_LT(++refused, 40);
  EXPECT_GE(batch + refused, 40);
  EXPECT_EQ(ValueInBatch(0), 0);
  EXPECT_EQ(ValueInBatch(batch - 1), 1);
}

TEST_F(ExpiringCapacity, ABurstLosesItsOldestRowsAndNotAllOfThem) {
  Worker worker = connect(job(), "w", 60s);
  const Table table = worker.sparse("ads", kDim, {.expire_after = 300});
  uint64_t batch = 0;
  while (Saves(worker, table, batch)) ASSERT_LT(++batch, 40);
  for (int refused = 1; !Saves(worker, table, batch);) ASSERT_LT(++refused, 302);
  EXPECT_EQ(ValueInBatch(0), 0);
  EXPECT_EQ(ValueInBatch(batch / 2), 1);
}

TEST_F(ExpiringCapacity, ASmallTableLosesNoRowsEvenToStepsThatBringItMore) {
  Worker worker = connect(job(), "w", 60s);
  const Table large = worker.sparse("large", kDim, {.expire_after = 10'000});
  const Table small = worker.sparse("ads", kDim, {.expire_after = 40});
  ASSERT_TRUE(Saves(worker, small, 0));
  for (uint64_t batch = 0; Saves(worker, large, batch);) ASSERT_LT(++batch, 40);
  for (int i = 0; i < 45; ++i) EXPECT_FALSE(Saves(worker, small, 1));
  EXPECT_EQ(ValueInBatch(0), 1);
}

TEST_F(ExpiringCapacity, RowsDoNotAgeIfThatCannotMakeRoom) {
  Worker worker = connect(job(), "w", 60s);
  const Table lasting = worker.sparse("lasting", kDim);
  const Table table = worker.sparse("ads", 1, {.expire_after = 2});
  uint64_t batch = 0;
  // The row is there before the shard is full, since a full one may have no room even for that.
  for (;; ++batch) {
    ASSERT_LT(batch, 40);
    worker.begin(60s).push({{table, std::vector<uint64_t>{0}, std::vector<float>{1}}}).wait(60s);
    if (!Saves(worker, lasting, batch)) break;
  }
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(Saves(worker, lasting, batch));
  EXPECT_EQ(ValueInBatch(0), batch + 1);
}

TEST_F(Capacity, ADenseTableThatCannotFitIsRefused) {
  Worker worker = connect(job(), "w", 60s);
  EXPECT_THAT([&] { worker.dense("tower", 100'000'000); },
              ThrowsMessage<InvalidArgument>(HasSubstr("'tower' needs 381 MB on each shard")));
  worker.dense("tower", 1000);
  PushRows(worker, 0);
}

// The replicas' folders are on small file systems, which only this process and its children see.
class SmallDisk : public Capacity {
 protected:
  void SetUp() override {
    const std::string user = fmt::format("0 {} 1", getuid());
    const std::string group = fmt::format("0 {} 1", getgid());
    if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
      GTEST_SKIP() << "needs a mount namespace, and a process of its own";
    }
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/uid_map") << user;
    std::ofstream("/proc/self/gid_map") << group;
  }

  void TearDown() override {
    Capacity::TearDown();
    for (const auto& disk : disks_) umount2(disk.c_str(), MNT_DETACH);
  }

  void StartOn(size_t disks, int megabytes) {
    for (size_t i = 0; i < disks; ++i) {
      create_directory(disks_.emplace_back(scratch() / fmt::format("disk{}", i)));
      const std::string size = fmt::format("size={}m", megabytes);
      ASSERT_EQ(mount("none", disks_.back().c_str(), "tmpfs", 0, size.c_str()), 0);
    }
    StartCluster({.shards = 1, .edit = [&](Job& job) {
                    for (size_t i = 0; i < job.servers.size(); ++i) {
                      job.servers[i].data_dir = disks_[i % disks] / job.servers[i].name;
                    }
                  }});
  }

  // For each replica, a disk or a share of 160 MB.
  void FillAndTrainOn() {
    constexpr uint64_t kPasses = 8;
    Worker worker = connect(job(), "w", 60s);
    uint64_t saved = 0;
    const auto fill = [&] {
      for (; saved < 200; ++saved) PushRows(worker, saved);
    };
    ASSERT_THAT(fill, ThrowsMessage<PushRefused>(HasSubstr("of tables that its disk allows")));
    ASSERT_GT(saved, 30);
    for (uint64_t i = 0; i < kPasses * saved; ++i) StartPush(worker, i % saved);
    worker.close(60s);
    EXPECT_EQ(ValueInBatch(saved - 1), 1 + kPasses);
    EXPECT_TRUE(Eventually([&] { return AllNodesOk(); }));
  }

  std::vector<std::filesystem::path> disks_;
};

TEST_F(SmallDisk, AFullShardsLogAndSnapshotsFitItsDisk) {
  StartOn(3, 160);
  FillAndTrainOn();
}

TEST_F(SmallDisk, ReplicasOnOneDiskShareIt) {
  StartOn(1, 3 * 160);
  FillAndTrainOn();
}

TEST_F(SmallDisk, ADiskThatOthersFillStopsTheJobAndLosesNothing) {
  StartOn(1, 100);
  Worker worker = connect(job(), "w", 60s);
  PushRows(worker, 0);
  const std::filesystem::path filler = disks_[0] / "filler";
  std::ofstream(filler) << std::string(size_t{100} << 20, 'x');
  std::vector<Ticket> tickets = {StartPush(worker, 0), StartPush(worker, 0), StartPush(worker, 0)};
  const auto stopped = [&](const LocalNode& node) {
    return !cluster().Pid(node.name) &&
           LastLogLines(node, 1).find("No space left on device") != std::string::npos;
  };
  ASSERT_TRUE(Eventually([&] { return std::ranges::count_if(cluster().nodes(), stopped) >= 2; }));

  remove(filler);
  cluster().Up();
  for (Ticket& ticket : tickets) ticket.wait(60s);
  EXPECT_EQ(ValueInBatch(0), 4);
}

}  // namespace
}  // namespace paceline

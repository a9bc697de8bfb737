#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "admin/status/status_wait.h"
#include "client/operator.h"
#include "paceline/paceline.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uint64_t kFloats = 300'000;

void AddOne(Worker& worker) {
  const std::vector<float> ones(kFloats, 1);
  const Table table = worker.dense("count", kFloats);
  worker.begin(60s).push({{table, {}, ones}}).wait(60s);
}

void AddOnes(const std::string& job, int steps) {
  Worker worker = connect(job, "w", 60s);
  for (int i = 0; i < steps; ++i) AddOne(worker);
  worker.close(60s);
}

void ExpectCount(const std::string& job, float count) {
  Observer observer = observe(job);
  const Table table = observer.table("count", 60s);
  const Read read = observer.read({{table}}, 60s);
  EXPECT_EQ(std::ranges::count(read[table], count), kFloats) << "the first is " << read[table][0];
}

class DurabilityTest : public ClusterTest {
 protected:
  void KillServers() {
    for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  }

  uintmax_t BytesOnDisk(const std::string& node) {
    uintmax_t bytes = 0;
    for (const auto& file : fs::directory_iterator(cluster().node(node).data_dir)) {
      bytes += file.file_size();
    }
    return bytes;
  }
};

TEST_F(DurabilityTest, SnapshotsBoundTheLogAndSurviveACrash) {
  StartCluster({.shards = 1});
  AddOnes(job(), 250);
  EXPECT_LT(BytesOnDisk("shard0-a"), 250 * kFloats * sizeof(float) / 2);
  KillServers();
  cluster().Up();
  ExpectCount(job(), 250);
}

TEST_F(DurabilityTest, InMemoryNothingIsWrittenAndAnyOneReplicaMayCrash) {
  StartCluster({.shards = 1, .durability = Durability::kMemory});
  for (const char* victim : {"shard0-a", "shard0-b", "shard0-c"}) {
    AddOnes(job(), 30);
    EXPECT_LT(BytesOnDisk(victim), 1000);
    cluster().Kill(victim);
    AddOnes(job(), 1);
    cluster().Start(victim);
    cluster().WaitUntilHealthy();
  }
  ExpectCount(job(), 93);
}

TEST_F(DurabilityTest, InMemoryDownAndUpLoseNoStepOfARunningWorker) {
  StartCluster({.shards = 2, .durability = Durability::kMemory});
  std::atomic<int> saved = 0;
  std::jthread trainer([&](const std::stop_token& stop) {
    Worker worker = connect(job(), "w", 60s);
    for (; !stop.stop_requested(); ++saved) AddOne(worker);
  });
  for (int restarts = 0; restarts < 3; ++restarts) {
    ASSERT_TRUE(Eventually([&, before = saved.load()] { return saved > before + 5; }));
    cluster().Down();
    cluster().Up();
  }
  trainer = {};
  ExpectCount(job(), static_cast<float>(saved));
}

TEST_F(DurabilityTest, InMemoryAJobThatLostEveryCopyStaysStoppedAndItsCheckpointServes) {
  StartCluster({.shards = 2, .durability = Durability::kMemory});
  cluster().StartCheckpoints(1h);
  ASSERT_TRUE(Eventually([&] { return fs::exists(job() + "/checkpoints/checkpoint-000001"); }));
  AddOnes(job(), 3);
  cluster().Down();
  cluster().Up();
  AddOnes(job(), 2);
  Observer observer = observe(job());
  const Table table = observer.table("count", 60s);
  KillServers();
  EXPECT_THROW(cluster().Up(3s), Unavailable);
  Operator connection(job());
  EXPECT_TRUE(Eventually([&] {
    return TryFetchStatus(connection).waiting_for().find("restore") != std::string::npos;
  })) << TryFetchStatus(connection).waiting_for();
  EXPECT_THROW(observer.read({{table}}, 2s), Unavailable);

  LocalCluster next = LocalCluster::Create(scratch() / "next");
  next.Up();
  const Finished restore =
      RunToEnd({PacelineProgram(), "restore", job() + "/checkpoints", "--job", next.path()});
  EXPECT_THAT(restore.output, HasSubstr("Restored"));
  ExpectCount(next.path(), 3);
}

}  // namespace
}  // namespace paceline

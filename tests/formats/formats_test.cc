// Opens the files of 0.1.0 without their etcd. tests/python/test_formats.py opens whole folders.
#include <gmock/gmock.h>

#include "paceline/paceline.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::Each;
using testing::ElementsAre;
using testing::FloatNear;

class StoredFormats : public ClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    const std::string archive = STORED_FOLDER "/" + GetParam() + ".tar.gz";
    const Finished tar = RunToEnd({"tar", "-xzf", archive, "-C", scratch()});
    ASSERT_EQ(tar.exit_code, 0) << tar.output;
  }

  // The stored job moves to new addresses and a new etcd, which its replicas must fill.
  void ExpectJobGoesOn(const std::string& name) {
    const Job stored = LoadJob(scratch() / name);
    const auto adopt = [&](Job& job) {
      job.credentials.job_id = stored.credentials.job_id;
      fs::copy(scratch() / name / "data", job.file.parent_path() / "data",
               fs::copy_options::recursive);
    };
    StartCluster({.shards = stored.ShardCount(), .durability = stored.durability, .edit = adopt});
    ExpectTrainingGoesOn();
  }

  void ExpectTrainingGoesOn() {
    const std::vector<uint64_t> keys = {1, 2, 3, UINT64_MAX};
    Worker worker = connect(job(), "w", 60s);
    EXPECT_EQ(worker.cursor(), "after 4");
    const Table counts = worker.table("counts", 60s);
    const Table ads = worker.table("ads", 60s);
    Step step = worker.begin(60s);
    EXPECT_EQ(step.clock(), 2);
    EXPECT_EQ(step.bound(), 5);
    step.push({{ads, keys, std::vector<float>(keys.size(), 12)}}).wait(60s);

    const Read read = worker.begin(60s).read({{counts}, {ads, keys}}, {.timeout = 60s});
    EXPECT_THAT(std::vector(read[counts].begin(), read[counts].end()), ElementsAre(2, 4, 6));
    // Adagrad after gradients of 3, 4 and 12, so its state was kept too.
    EXPECT_THAT(std::vector(read[ads].begin(), read[ads].end()),
                Each(FloatNear(-(3 / 3.0 + 4 / 5.0 + 12 / 13.0), 1e-5)));
  }
};

TEST_P(StoredFormats, AJobGoesOnFromItsLogs) { ExpectJobGoesOn("disk"); }

TEST_P(StoredFormats, AJobGoesOnFromItsSnapshots) { ExpectJobGoesOn("memory"); }

TEST_P(StoredFormats, ACheckpointIsRestored) {
  StartCluster({.shards = 3});
  const Finished restore = Paceline({"restore", scratch() / "checkpoint"});
  ASSERT_EQ(restore.exit_code, 0) << restore.output;
  ExpectTrainingGoesOn();
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredFormats, testing::Values("0.1.0"));

}  // namespace
}  // namespace paceline

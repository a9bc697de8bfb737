// Jobs that have outlived many workers and passes.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "admin/checkpoint/export.h"
#include "admin/checkpoint/restore.h"
#include "admin/checkpoint/take.h"
#include "admin/checkpoint/writer.h"
#include "checkpoint/toy_job.h"
#include "client/operator.h"
#include "core/protocol/ledger/settings.h"
#include "runtime/storage/folder_disk.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LongJob : public CheckpointTest {
 protected:
  static ClusterShape Forgetful(uint32_t shards) {
    ClusterShape shape{.shards = shards, .bound = kAsync};
    shape.settings.set_departed_kept(0);
    return shape;
  }

  static std::string CursorOf(int pod) {
    std::string cursor = std::to_string(pod);
    cursor.resize(kMaxCursorBytes, '\xff');
    return cursor;
  }
  static Worker Pod(const std::string& job, int pod) {
    return connect(job, fmt::format("pod-{}", pod), 60s);
  }
  static Pass Day(int day, const std::string& fingerprint = "data") {
    return {.name = fmt::format("day {}", day), .items = 4, .batch = 2, .fingerprint = fingerprint};
  }

  // Release 0.1.0 kept every name that the job had seen.
  static constexpr int kOvergrownPods = 17000;
  static void Overgrow(pb::LedgerState& ledger) {
    for (int pod = 0; pod < kOvergrownPods; ++pod) {
      pb::WorkerRecord& worker = *ledger.add_workers();
      worker.set_name(fmt::format("pod-{}", pod));
      worker.set_member(pod + 1);
      worker.set_state(pb::WorkerRecord::LEFT);
      worker.set_cursor(CursorOf(pod));
    }
    ledger.set_last_member(kOvergrownPods);
    ASSERT_GT(ledger.ByteSizeLong(), 64 << 20);
  }
  void ExpectCursorsThroughAFailover() {
    cluster().Kill(cluster().ActiveCoordinator());
    for (const int pod : {0, kOvergrownPods / 2, kOvergrownPods - 1})
      EXPECT_EQ(Pod(job(), pod).cursor(), CursorOf(pod));
  }

  // Returns how many items it trained.
  static int GoThrough(Worker& worker, const Pass& pass, const std::string& cursor = "") {
    int items = 0;
    while (std::optional<Step> step = worker.next(pass, {.timeout = 60s})) {
      for (const auto& range : step->take(pass.batch))
        items += static_cast<int>(range.end - range.begin);
      step->push({}, {.cursor = cursor}).wait(60s);
    }
    return items;
  }
};

TEST_F(LongJob, ForgottenCursorsAndPassesSurviveARestartAndARestoreOnOtherShards) {
  constexpr int kPods = 8;
  StartCluster(Forgetful(2));
  for (int pod = 0; pod < kPods; ++pod) {
    Worker worker = Pod(job(), pod);
    EXPECT_EQ(GoThrough(worker, Day(pod), CursorOf(pod)), 4);
  }
  const pb::Status status = cluster().Status();
  EXPECT_LE(status.workers_size(), 1);
  EXPECT_EQ(status.workers_size() + status.unlisted_workers(), kPods);
  EXPECT_EQ(status.passes_size() + status.unlisted_passes(), kPods);
  cluster().Down();
  cluster().Up();

  const Checkpoint saved = TakeCheckpoint(AccessTo(job()), scratch() / "saved");
  EXPECT_EQ(ExportCheckpoint({}, saved, scratch() / "model.safetensors").weights, 0);
  const LocalCluster other = StartOther("other", Forgetful(3));
  Pod(other.path(), 0).close();
  RestoreCheckpoint(saved, AccessTo(other.path()));
  for (const std::string& path : {job(), other.path()}) {
    for (int pod = 0; pod < kPods; ++pod) {
      Worker worker = Pod(path, pod);
      EXPECT_EQ(worker.cursor(), CursorOf(pod));
      EXPECT_EQ(GoThrough(worker, Day(pod)), 0);
    }
    Worker worker = Pod(path, kPods);
    EXPECT_EQ(worker.cursor(), std::nullopt);
    EXPECT_THAT([&] { GoThrough(worker, Day(0, "other data")); },
                ThrowsMessage<InvalidArgument>(HasSubstr("finished on other data")));
  }
}

TEST_F(LongJob, ACheckpointWhoseLedgerIsLargerThanAnyMessageIsRestored) {
  StartCluster({.shards = 1});
  pb::CheckpointIndex index = TakeCheckpoint(AccessTo(job()), scratch() / "empty").index();
  Overgrow(*index.mutable_ledger());
  CheckpointWriter writer(scratch() / "large");
  index.set_shard_checksums(0, OpenShardFile(writer.draft(), {})->Finish());
  RestoreCheckpoint(writer.Finish(index), AccessTo(job()));
  ExpectCursorsThroughAFailover();
}

TEST_F(LongJob, AJobWhoseLedgerIsLargerThanAnyMessageStartsAgain) {
  StartCluster({.shards = 1, .replicas = 1, .durability = Durability::kMemory});
  cluster().Down();
  {
    const Job& spec = cluster().job();
    FolderDisk disk(spec.servers.at(0).data_dir, spec.credentials.job_id, {});
    std::vector<Payload> pieces;
    ASSERT_TRUE(disk.ReadSnapshot([&](Payload piece) { pieces.push_back(std::move(piece)); }));
    auto header = Parse<pb::ImageHeader>(pieces[0][0]);
    Overgrow(*header.mutable_ledger());
    pieces[0] = {Serialize(header)};
    disk.WriteSnapshot({pieces.size(), [&](size_t i) { return pieces[i]; }});
  }
  cluster().Up();
  ExpectCursorsThroughAFailover();
}

}  // namespace
}  // namespace paceline

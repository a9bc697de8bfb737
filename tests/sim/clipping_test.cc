// A round's norm spans all shards, and must reach every replica whatever fails. The oracles compare
// the weights with those of one process that clips.
#include "core/protocol/ledger/clipping.h"

#include "sim/story.h"

namespace paceline::sim {
namespace {

class Clipping : public Story, public testing::WithParamInterface<double> {
 protected:
  Clipping() {
    plan_.shards = 3;
    plan_.optimizer = pb::Optimizer::SGD;
    plan_.habits.clip_norm = GetParam();
    plan_.habits.sparse_percent = 60;
  }

  void GoOnAndCompare() {
    AwaitProgress();
    RunFor(1s);
    Observe();
    EXPECT_GT(ledger().clipping().running_norm(), 0);
  }

  void AwaitRoundThatClips() {
    const Version before = version();
    Await("a round that clips", [&] { return version() > before && ledger().has_squares(); });
  }
};

TEST_P(Clipping, HoldsInEveryMode) {
  plan_.habits.swells = GetParam() == kAutoClip;
  Start(3);
  for (const int64_t bound : {kLockstep, int64_t{3}, kAsync}) {
    job_->admin().SetMode(bound);
    const uint64_t before = world_.counted("round clipped");
    Await("two clipped rounds", [&] { return world_.counted("round clipped") >= before + 2; });
    GoOnAndCompare();
  }
}

TEST_P(Clipping, OnlyTheAutomaticOnePassesLoneSpikesThatRecur) {
  plan_.habits.sparse_percent = 0;
  Start(1);
  for (const int64_t bound : {kLockstep, int64_t{3}, kAsync}) {
    job_->admin().SetMode(bound);
    const char* path = GetParam() == kAutoClip ? "spike passed" : "round clipped";
    const uint64_t before = world_.counted(path);
    Await("two spikes", [&] { return world_.counted(path) >= before + 2; });
    GoOnAndCompare();
  }
  EXPECT_GT(world_.counted("round clipped"), 0);
  EXPECT_EQ(world_.counted("spike passed") > 0, GetParam() == kAutoClip);
}

TEST_P(Clipping, ASuccessorAddsUpARoundThatWasOnlyPrepared) {
  Start(2);
  InterceptCommits(Etcd::Fate::kLost);
  Await("a prepared round", [&] { return intercepted_commits() > 0; });
  job_->etcd().set_filter(nullptr);
  ASSERT_TRUE(job_->Primary(0).Report().has_prepared_part());
  job_->ActiveCoordinator().Kill();
  GoOnAndCompare();
  EXPECT_EQ(world_.counted("round committed by a successor"), 1);
}

TEST_P(Clipping, APowerCutKeepsTheNormOfARoundThatNoReplicaHasApplied) {
  Start(2);
  AwaitRoundThatClips();
  for (Process* server : job_->Servers()) server->CutPower();
  for (Process* server : job_->Servers()) server->Start();
  GoOnAndCompare();
}

TEST_P(Clipping, ASuccessorLearnsTheNormFromAReplicaThatHasApplied) {
  Start(2);
  Quiesce();
  ASSERT_TRUE(ledger().has_squares());
  job_->ActiveCoordinator().Kill();
  // Their logs do not say that the last round is committed.
  for (size_t offset = 0; offset < 3; ++offset) job_->Backup(1, offset).CutPower();
  for (ReplicaProcess& replica : job_->replicas()) {
    if (!replica.running()) replica.Start();
  }
  LetWorkersGoOn();
  GoOnAndCompare();
}

TEST_P(Clipping, ABackupCatchesUpFromAPeersLog) {
  plan_.limits.min_recent_bytes = plan_.limits.max_recent_bytes = 1;
  Start(2);
  ReplicaProcess& late = job_->Backup(0, 1);
  late.Kill();
  RunFor(15s);
  late.Start();
  GoOnAndCompare();
  EXPECT_GE(late.Report().applied_version() + 2, version());
}

TEST_P(Clipping, ARollbackTakesTheRunningNormBack) {
  Start(2);
  Quiesce();
  job_->TakeCheckpoint();
  Await("a checkpoint", [&] { return !job_->checkpoints().empty(); });
  const double saved = ledger().clipping().running_norm();
  LetWorkersGoOn();
  RunFor(1s);
  ASSERT_NE(ledger().clipping().running_norm(), saved);
  job_->StartRestorer(job_->checkpoints().back());
  Await("the rollback", [&] { return ledger().replacing(); });
  EXPECT_EQ(ledger().clipping().running_norm(), saved);
  GoOnAndCompare();
}

INSTANTIATE_TEST_SUITE_P(Limits, Clipping, testing::Values(0.5, kAutoClip));

TEST_F(Story, AJobThatDoesNotClipSendsAndKeepsNothingForIt) {
  Start(2);
  Quiesce();
  EXPECT_FALSE(job_->Primary(0).Report().has_prepared_part());
  EXPECT_FALSE(ledger().has_squares() || ledger().has_clipping());
}

}  // namespace
}  // namespace paceline::sim

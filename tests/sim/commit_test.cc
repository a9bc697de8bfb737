// What a commit waits for, and what it need not.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class Commit : public Story {};

TEST_F(Commit, WaitsForTheRecordEvenIfEveryReplicaHasLogged) {
  plan_.coordinators = 1;
  Start(1);
  Quiesce();
  const uint64_t saved = worker(0).saved();
  InterceptCommits(Etcd::Fate::kLost);
  LetWorkersGoOn();
  RunFor(2s);
  EXPECT_GT(intercepted_commits(), 0);
  EXPECT_EQ(worker(0).saved(), saved);
}

TEST_F(Commit, IsAcknowledgedBeforeItIsAppliedAndAReadOfItWaits) {
  Start(1);
  Quiesce();
  for (ReplicaProcess& replica : job_->replicas()) replica.DelayNextWork(Lane::kApply, 400ms);
  const uint64_t saved = worker(0).saved();
  LetWorkersGoOn();
  Await("an acknowledgement", [&] { return worker(0).saved() > saved; });
  for (ReplicaProcess& replica : job_->replicas()) {
    EXPECT_LT(replica.Report().applied_version(), version());
  }
  Observe();
}

TEST_F(Commit, IsRecoveredByAStandbyIfTheHolderIsCutFromItsOnlyCopy) {
  Start(1);
  Quiesce();
  for (ReplicaProcess& replica : job_->replicas()) replica.CutPower();
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Kill();
  job_->replica(1, 0).disk().contents() = {};
  job_->replica(1, 1).disk().contents() = {};
  ReplicaProcess& only_copy = job_->replica(1, 2);
  for (ReplicaProcess& replica : job_->replicas()) {
    if (&replica != &only_copy) replica.Start();
  }
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Start();
  RunFor(2s);
  const CoordinatorProcess& holder = job_->ActiveCoordinator();
  job_->network().CutLink(holder, only_copy);
  Lose(pb::Envelope::kFetch);  // Or its peers would copy the round first.
  only_copy.Start();
  Await(
      "a takeover", [&] { return &job_->ActiveCoordinator() != &holder; }, 6s);
  Deliver();
  LetWorkersGoOn();
  AwaitProgress();
  Observe();
}

class ClosedLoop : public Story {
 protected:
  ClosedLoop() { plan_.habits.wait_percent = 100; }
};

TEST_F(ClosedLoop, NeedsNoReceipts) {
  Start(2);
  AwaitProgress();
  Lose(pb::Envelope::kReceipt);
  AwaitProgress(1s);
  Observe();
}

TEST_F(ClosedLoop, LosesNoRoundToASliceThatComesAfterItsSeal) {
  Start(1);
  AwaitProgress();
  job_->network().set_filter([](const Process&, const Process&, const Message& message) {
    return message.envelope.has_stage() ? Network::Verdict::kHold : Network::Verdict::kPass;
  });
  Await("a seal", [&] { return job_->server_oracle().highest_sealed() > version(); });
  RunFor(10ms);
  Deliver();
  job_->network().ReleaseHeld();
  AwaitProgress();
  EXPECT_EQ(world_.counted("round abandoned"), 0);
}

TEST_F(ClosedLoop, AWorkerThatIsCutFromAPrimaryCostsOneRound) {
  plan_.bound = kAsync;
  Start(8);
  AwaitProgress();
  Lose(pb::Envelope::kStage, &worker(0));
  const uint64_t saved = worker(1).saved();
  RunFor(10s);
  EXPECT_EQ(world_.counted("round abandoned"), 1);
  EXPECT_GT(worker(1).saved() - saved, 85);
}

}  // namespace
}  // namespace paceline::sim

// What a commit waits for, and what it need not.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class Commit : public Story {
 protected:
  Version Recorded() { return job_->etcd().record().version(); }

  // Cuts every server's power just after a worker has heard of a round that the record lacks.
  void CutPowerAheadOfRecord() {
    Quiesce();
    const uint64_t saved = worker(0).saved();
    InterceptCommits(Etcd::Fate::kLost);
    LetWorkersGoOn();
    Await("an acknowledgement", [&] { return worker(0).saved() > saved; });
    for (Process* server : job_->Servers()) server->CutPower();
    job_->etcd().set_filter(nullptr);
    ASSERT_GT(version(), Recorded());
  }
  void StartServersBut(const Process& absent) {
    for (Process* server : job_->Servers()) {
      if (server != &absent) server->Start();
    }
  }
};

TEST_F(Commit, AheadOfTheRecordSurvivesAPowerCutAnEmptyDiskAndAnAbsentReplica) {
  Start(1);
  CutPowerAheadOfRecord();
  job_->replica(0, 0).disk().contents() = {};
  StartServersBut(job_->replica(0, 1));
  AwaitProgress();
  Observe();
}

TEST_F(Commit, AheadOfTheRecordIsNotDeniedByTwoEmptyDisks) {
  Start(1);
  CutPowerAheadOfRecord();
  const Version acknowledged = version();
  job_->replica(1, 0).disk().contents() = {};
  job_->replica(1, 1).disk().contents() = {};
  StartServersBut(job_->replica(1, 2));
  RunFor(3s);
  EXPECT_EQ(version(), acknowledged);
  EXPECT_THAT(worker(0).session().WaitingFor(), testing::HasSubstr("a replica of shard 1"));
  job_->replica(1, 2).Start();
  AwaitProgress();
  Observe();
}

TEST_F(Commit, IsRecoveredByAStandbyIfTheHolderIsCutFromItsOnlyCopy) {
  Start(1);
  CutPowerAheadOfRecord();
  job_->replica(1, 0).disk().contents() = {};
  job_->replica(1, 1).disk().contents() = {};
  StartServersBut(job_->replica(1, 2));
  RunFor(1s);
  job_->network().CutLink(job_->ActiveCoordinator(), job_->replica(1, 2));
  job_->replica(1, 2).Start();
  AwaitProgress();
  Observe();
}

TEST_F(Commit, WaitsForTheRecordIfOneReplicaHasNotLogged) {
  plan_.coordinators = 1;
  Start(2);
  job_->Backup(1, 1).Pause();
  AwaitProgress();
  InterceptCommits(Etcd::Fate::kLost);
  RunFor(2s);
  EXPECT_GT(intercepted_commits(), 0);
  EXPECT_EQ(version(), Recorded());
}

TEST_F(Commit, StopsSoonAfterEtcdDoes) {
  plan_.coordinators = 1;
  Start(2);
  job_->etcd().CutOff(job_->ActiveCoordinator());
  RunFor(2 * timing::kLongestAheadOfRecord);
  const Version last = version();
  RunFor(5s);
  EXPECT_EQ(version(), last);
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

}  // namespace
}  // namespace paceline::sim

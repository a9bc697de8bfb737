// Races in which a coordinator, etcd or a disk fails.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;

class Failover : public Story {
 protected:
  void CutPowerAndRestart() {
    for (Process* server : job_->Servers()) server->CutPower();
    for (Process* server : job_->Servers()) server->Start();
  }

  // The two hear each other and nobody else, until Deliver.
  void Isolate(const Process& one, const Process& other) {
    job_->network().set_filter([&](const Process& from, const Process& to, const Message&) {
      const auto inside = [&](const Process& p) { return &p == &one || &p == &other; };
      return inside(from) == inside(to) ? Network::Verdict::kPass : Network::Verdict::kDrop;
    });
  }

  // Leaves a round with steps prepared on every shard, and its swap unanswered.
  void PrepareWithoutCommit(Etcd::Fate fate) {
    InterceptCommits(fate);
    Await("a prepared round", [&] { return intercepted_commits() > 0; });
    job_->etcd().set_filter(nullptr);
  }
};

TEST_F(Failover, APreparedRoundIsCommittedUnderANewOne) {
  Start(2);
  PrepareWithoutCommit(Etcd::Fate::kLost);
  const Version before = version();
  job_->ActiveCoordinator().Kill();
  Await("a commit", [&] { return version() > before; });
  EXPECT_EQ(version(), before + 2);
  AwaitProgress();
  Observe();
}

TEST_F(Failover, ARoundThatOneShardLacksIsNotInherited) {
  Start(2);
  Lose(pb::Envelope::kSeal, nullptr, &job_->Primary(1));
  RunFor(200ms);
  const Version before = version();
  ASSERT_GT(job_->Primary(0).Report().prepared_round(), ledger().round());
  job_->ActiveCoordinator().Kill();
  Deliver();
  Await("a commit", [&] { return version() > before; });
  EXPECT_EQ(version(), before + 1);
  AwaitProgress();
  Observe();
}

TEST_F(Failover, ASwapThatTimedOutMayLandAfterARead) {
  plan_.coordinators = 1;
  Start(2);
  InterceptCommits(Etcd::Fate::kHeld);
  Await("a second try", [&] { return intercepted_commits() == 2; });
  job_->etcd().ReleaseHeld();
  job_->etcd().set_filter(nullptr);
  AwaitProgress();
  Observe();
}

TEST_F(Failover, ALateSwapCannotUndoItsSuccessorsRounds) {
  Start(2);
  PrepareWithoutCommit(Etcd::Fate::kHeld);
  CoordinatorProcess& old = job_->ActiveCoordinator();
  old.Pause();
  AwaitProgress();
  job_->etcd().ReleaseHeld();
  old.Resume();
  AwaitProgress();
  EXPECT_FALSE(old.Status().active());
  Observe();
}

TEST_F(Failover, APowerCutKeepsARoundThatNoLogKnowsToBeCommitted) {
  Start(2);
  Quiesce();
  CutPowerAndRestart();
  Observe();
}

TEST_F(Failover, TheReplicasMakeUpForAnEmptyEtcd) {
  Start(2);
  job_->ActiveCoordinator().Kill();
  AwaitProgress();
  Quiesce();
  const uint64_t generation = job_->etcd().record().generation();
  job_->etcd().RollBack(1'000'000);
  CutPowerAndRestart();
  Observe();
  EXPECT_GT(job_->etcd().record().generation(), generation);
}

TEST_F(Failover, TheJobStaysStoppedRatherThanGoOnFromOlderData) {
  plan_.shards = 1;
  Start(2);
  ReplicaProcess& holder = job_->Primary(0);
  ReplicaProcess& wiped = job_->Backup(0, 1);
  job_->Backup(0, 2).Kill();
  AwaitProgress();
  Quiesce();
  const Version committed = version();
  for (Process* server : job_->Servers()) server->CutPower();
  wiped.disk().contents() = {};
  for (Process* server : job_->Servers()) {
    if (server != &holder) server->Start();
  }
  LetWorkersGoOn();
  RunFor(20s);
  EXPECT_EQ(version(), committed);
  EXPECT_THAT(worker(0).session().WaitingFor(),
              HasSubstr(fmt::format("shard 0 that holds version {}", committed)));

  holder.Start();
  AwaitProgress();
  Observe();
}

// The parameter says whether the record is the operator's own, and as old as the stale replica.
class OldRecord : public Story, public testing::WithParamInterface<bool> {};

TEST_P(OldRecord, DoesNotVouchForAStaleReplicaAndAnEmptyOne) {
  plan_.shards = 1;
  plan_.own_etcd = GetParam();
  Start(2);
  ReplicaProcess& holder = job_->Primary(0);
  ReplicaProcess& wiped = job_->Backup(0, 1);
  std::string backup = job_->etcd().value();
  RunFor(2s);
  Quiesce();
  job_->Backup(0, 2).Kill();
  if (GetParam()) backup = job_->etcd().value();
  LetWorkersGoOn();
  AwaitProgress();
  Quiesce();
  const Version committed = version();
  for (Process* server : job_->Servers()) server->CutPower();
  wiped.disk().contents() = {};
  job_->etcd().Restore(backup);
  for (Process* server : job_->Servers()) {
    if (server != &holder) server->Start();
  }
  LetWorkersGoOn();
  RunFor(20s);
  EXPECT_EQ(version(), committed);

  holder.Start();
  AwaitProgress();
  Observe();
}

INSTANTIATE_TEST_SUITE_P(OwnEtcdOrNot, OldRecord, testing::Bool());

TEST_F(Failover, AReplicaWithAnOldDiskBelievesNoDeposedCoordinator) {
  plan_.shards = 1;
  Start(2);
  ReplicaProcess& replica = job_->Backup(0, 1);
  CoordinatorProcess& old = job_->ActiveCoordinator();
  job_->etcd().CutOff(old);
  RunFor(100ms);
  const SimulatedDisk::Contents old_disk = replica.disk().contents();
  replica.Kill();
  Isolate(old, replica);
  AwaitProgress();
  replica.disk().contents() = old_disk;
  replica.Start();
  RunFor(2s);
  ASSERT_TRUE(old.Status().active());
  EXPECT_FALSE(replica.Report().caught_up());
}

TEST_F(Failover, ASuccessorDoesNotWaitForTheOnlyHolderOfAnUncommittedRound) {
  plan_.shards = 1;
  Start(2);
  ReplicaProcess& only_holder = job_->Primary(0);
  Lose(pb::Envelope::kRounds);
  Await("a logged round", [&] { return only_holder.Report().prepared_round() > ledger().round(); });
  job_->ActiveCoordinator().Kill();
  Lose(pb::Envelope::kLedgerRequest);
  RunFor(350ms);
  only_holder.CutPower();
  Deliver();
  AwaitProgress(3s);
  Observe();
}

TEST_F(Failover, ADeposedCoordinatorAnswersNoObserver) {
  Start(2);
  CoordinatorProcess& old = job_->ActiveCoordinator();
  Operator& observer = job_->admin();
  job_->etcd().CutOff(old);
  Isolate(old, observer);
  AwaitProgress();
  observer.Observe();
  RunFor(2s);
  ASSERT_TRUE(old.Status().active());
  EXPECT_FALSE(observer.idle());
  EXPECT_EQ(world_.counted("observer passed its barrier"), 0);
  Deliver();
  Observe();
}

// The parameter says whether its connection to the awaited worker breaks as well.
class GoingDeaf : public Story, public testing::WithParamInterface<bool> {};

TEST_P(GoingDeaf, ACoordinatorBlamesNoWorker) {
  plan_.bound = kLockstep;
  plan_.settings.set_silent_timeout(0.2);
  plan_.settings.set_idle_timeout(0.2);
  Start(2);
  worker(1).HangFrom(0);
  RunFor(2s);
  Process& deaf = job_->ActiveCoordinator();
  job_->network().set_filter([&](const Process&, const Process& to, const Message&) {
    return &to == &deaf ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  if (GetParam()) job_->network().Disconnect(deaf, worker(1).peer());
  LetWorkersGoOn();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);
}

INSTANTIATE_TEST_SUITE_P(ConnectedOrNot, GoingDeaf, testing::Bool());

enum class Direction : uint8_t { kOut, kIn, kBoth };

class CutOff : public Story, public testing::WithParamInterface<Direction> {
 protected:
  void CutFromServers(const Process& process) {
    for (const Process* server : job_->Servers()) {
      if (GetParam() != Direction::kIn) job_->network().Cut(process, *server);
      if (GetParam() != Direction::kOut) job_->network().Cut(*server, process);
    }
  }
};

TEST_P(CutOff, ACoordinatorThatStillReachesEtcdGivesWay) {
  Start(2);
  CutFromServers(job_->ActiveCoordinator());
  AwaitProgress(1500ms);
  RunFor(5s);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
  Observe();
}

TEST_P(CutOff, APrimaryIsReplacedOnce) {
  Start(2);
  CutFromServers(job_->Primary(0));
  AwaitProgress(1500ms);
  RunFor(5s);
  EXPECT_EQ(world_.counted("primary changed"), 1);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Links, CutOff,
                         testing::Values(Direction::kOut, Direction::kIn, Direction::kBoth));

}  // namespace
}  // namespace paceline::sim

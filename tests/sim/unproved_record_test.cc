// Whom a job hears before it goes on from a commit record that may be old.
#include "sim/unproved_record.h"
#include "core/protocol/hosts/record_floor.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;

// The parameter says whether etcd is the operator's own.
class AnyEtcd : public UnprovedRecord, public testing::WithParamInterface<bool> {
 protected:
  AnyEtcd() { plan_.own_etcd = GetParam(); }
};

TEST_P(AnyEtcd, AMajorityOfOldDisksWaitsForTheGoodOne) {
  Start(2);
  Quiesce();
  const Backup backup = TakeBackup();
  LetWorkersGoOn();
  AwaitProgress();
  CutPower(backup.record);
  ReplicaProcess& good = job_->replicas().back();
  for (ReplicaProcess& replica : job_->replicas()) {
    if (&replica != &good) replica.disk().contents() = backup.disks.at(&replica);
  }
  StartAllBut(&good);
  ExpectToAwait(good);
  good.Start();
  ExpectAllIsThere();
}

TEST_P(AnyEtcd, ReplicasThatNeverStoppedProveIt) {
  plan_.shards = 2;
  plan_.spares = 1;
  Start(2);
  const Backup backup = TakeBackup();
  AwaitProgress();
  job_->replicas().back().Kill();
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) job_->Primary(shard).Kill();
  job_->ActiveCoordinator().Kill();
  job_->etcd().Restore(backup.record);
  ExpectAllIsThere();
}

// Two replicas with old disks would take its word for what was committed.
TEST_P(AnyEtcd, AHolderThatSleptThroughItsSuccessorsTermRecoversAgain) {
  Start(2);
  Quiesce();
  CoordinatorProcess& sleeper = job_->ActiveCoordinator();
  for (const Process* server : job_->Servers()) job_->network().CutLink(*server, sleeper);
  sleeper.Pause();
  RunFor(10ms);
  const Backup backup = TakeBackup();
  LetWorkersGoOn();
  AwaitProgress();
  RunFor(3s);
  for (Process* server : job_->Servers()) {
    if (server != &sleeper) server->CutPower();
  }
  RunFor(10ms);
  job_->etcd().Restore(backup.record);
  ReplicaProcess& good = job_->replicas().back();
  for (ReplicaProcess& replica : job_->replicas()) {
    if (&replica == &good) continue;
    replica.disk().contents() = backup.disks.at(&replica);
    replica.Start();
  }
  job_->network().MendAll();
  sleeper.Resume();
  ExpectToAwait(good);
  good.Start();
  ExpectAllIsThere();
}

// Each episode moves slots about, and leaves one good disk. The oracles judge what follows.
TEST_P(AnyEtcd, OneGoodDiskIsEnoughWhereverTheSlotsHaveGone) {
  plan_.spares = 2;
  Start(2);
  Random& random = world_.random();
  std::vector<Backup> backups = {{"", {}}};
  for (int episode = 0; episode < 25; ++episode) {
    SCOPED_TRACE(episode);
    for (int moves = random.Between(0, 3); moves > 0; --moves) {
      backups.push_back(TakeBackup());
      Vacate(job_->replica(0, random.Below(plan_.replicas)));
    }
    Quiesce();
    const ReplicaProcess& good = job_->replica(0, random.Below(plan_.replicas));
    ASSERT_EQ(good.Report().applied_version(), version());
    CutPower(random.Among(backups).record);
    for (ReplicaProcess& replica : job_->replicas()) {
      if (&replica != &good) replica.disk().contents() = random.Among(backups).disks[&replica];
    }
    for (Process* server : job_->Servers())
      world_.After(random.Between(0s, server == &good ? 4s : 1s), [server] { server->Start(); });
    LetWorkersGoOn();
    ExpectAllIsThere();
    RunFor(5s);
  }
}

INSTANTIATE_TEST_SUITE_P(OwnOrNot, AnyEtcd, testing::Bool());

TEST_F(UnprovedRecord, AProvedOneNeedsNoReplicaThatNeverStopped) {
  Start(2);
  for (Process* server : job_->Servers()) server->Kill();
  StartAllBut(&job_->replicas().back());
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, OneThatAReplicaHasPassedIsBehindWhateverEtcdSays) {
  plan_.limits.min_log_bytes = 1;  // Only a snapshot shows that a round was committed.
  Start(2);
  const Backup oldest = TakeBackup();
  RunFor(5s);
  Quiesce();
  const Backup older = TakeBackup();
  LetWorkersGoOn();
  AwaitProgress();
  Quiesce();
  for (Process* server : job_->Servers()) server->CutPower();
  RunFor(10ms);
  job_->etcd().RestoreUnnoticed(oldest.record);
  ReplicaProcess& good = job_->replicas().back();
  for (ReplicaProcess& replica : job_->replicas()) {
    if (&replica != &good) replica.disk().contents() = older.disks.at(&replica);
  }
  StartAllBut(&good);
  LetWorkersGoOn();
  ExpectToAwait(good);
  good.Start();
  ExpectAllIsThere();
}

// The parameter says whether the coordinators' job file lists the spare.
class OnlyCopyOnASpare : public UnprovedRecord, public testing::WithParamInterface<bool> {};

TEST_P(OnlyCopyOnASpare, IsPreferredToTheFormerHolders) {
  plan_.spares = 1;
  plan_.lists_spares = GetParam();
  Start(2);
  ReplicaProcess& former = job_->replica(0, 0);
  former.Kill();
  ReplicaProcess& spare = Vacate(former);
  Quiesce();
  for (Process* server : job_->Servers()) {
    if (server != &spare || GetParam()) server->CutPower();
  }
  RunFor(2s);
  for (const size_t slot : {1, 2}) job_->replica(0, slot).disk().contents() = {};
  job_->etcd().Restore("");
  StartAllBut(&spare);
  LetWorkersGoOn();
  if (GetParam()) ExpectToAwait(spare);
  spare.Start();
  ExpectAllIsThere();
}

INSTANTIATE_TEST_SUITE_P(ListedOrNot, OnlyCopyOnASpare, testing::Bool());

class DeletedEntry : public UnprovedRecord {
 protected:
  void MoveFirstSlot() {
    plan_.spares = 1;
    Start(2);
    Vacate(job_->replica(0, 0));
  }

  static void DeleteFirstEntry(CoordinatorProcess& coordinator) {
    std::vector<pb::Node>& servers = coordinator.config().shards[0];
    servers.erase(servers.begin());
  }
};

TEST_F(DeletedEntry, KeepsItsCoordinatorFromLeading) {
  MoveFirstSlot();
  CoordinatorProcess& edited = job_->ActiveCoordinator();
  DeleteFirstEntry(edited);
  edited.Kill();
  edited.Start();
  ExpectAllIsThere();
  EXPECT_NE(&job_->ActiveCoordinator(), &edited);
  EXPECT_TRUE(edited.Status().cut_off());
  EXPECT_THAT(edited.Status().waiting_for(), HasSubstr("has 3 slots, and the file lists 2"));
}

TEST_F(DeletedEntry, IsFoundByTheReplicasIfEtcdIsEmpty) {
  MoveFirstSlot();
  const CoordinatorConfig whole = job_->ActiveCoordinator().config();
  std::ranges::for_each(job_->coordinators(), DeleteFirstEntry);
  CutPower("");
  StartAllBut(nullptr);
  RunFor(5s);
  EXPECT_THAT(WaitingFor(), HasSubstr("has 3 slots, and the file lists 2"));
  for (CoordinatorProcess& coordinator : job_->coordinators()) {
    coordinator.config().shards = whole.shards;
    coordinator.Kill();
    coordinator.Start();
  }
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, OldHoldersThatNeverStoppedDoNotProveItAcrossAMove) {
  plan_.spares = 1;
  Start(2);
  auto& replicas = job_->replicas();
  job_->admin().Vacate(replicas[0].name());
  Await("the move", [&] { return world_.counted("slot moved") == 1; });
  for (const Process* server : job_->Servers()) {
    for (const size_t old : {0, 1}) job_->network().CutLink(*server, replicas[old]);
  }
  RunFor(1s);
  AwaitProgress();
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.CutPower();
  for (const size_t holder : {2, 3}) replicas[holder].CutPower();
  RunFor(10ms);
  job_->etcd().Restore("");
  job_->network().MendAll();
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Start();
  const Version before = version();
  RunFor(5s);
  EXPECT_EQ(version(), before);
  StartAllBut(nullptr);
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, AStandbyThatHearsAnAwaitedSpareTakesOver) {
  plan_.spares = 1;
  Start(2);
  CutPower();
  job_->network().CutLink(job_->ActiveCoordinator(), job_->replicas().back());
  StartAllBut(nullptr);
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, AStandbyTakesOverThoughTheAwaitedReplicaTakesItForTheHolder) {
  plan_.coordinators = 2;
  Start(2);
  CutPower();
  const std::string record = job_->etcd().value();
  Process& first = job_->coordinators().at(0);
  Process& second = job_->coordinators().at(1);
  Process& awaited = job_->replica(0, 2);
  first.Start();
  awaited.Start();
  RunFor(2s);
  first.Kill();
  RunFor(10ms);
  job_->etcd().Restore(record);
  job_->network().CutLink(second, awaited);
  StartAllBut(&first);
  RunFor(2s);
  first.Start();
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, TwoStandbysThatEachMissAReplicaLeaveTheThirdItsTurn) {
  Start(2);
  CutPower();
  for (const size_t i : {0, 1})
    job_->network().CutLink(job_->coordinators().at(i), job_->replicas().at(i));
  Process& third = job_->coordinators().at(2);
  StartAllBut(&third);
  RunFor(1s);
  third.Start();
  AwaitProgress(15s);
}

TEST_F(UnprovedRecord, ADrainedServerIsAwaitedOnlyIfItWasThere) {
  plan_.spares = 1;
  Start(2);
  ReplicaProcess& drained = job_->replica(0, 0);
  Vacate(drained);
  drained.Kill();
  RunFor(1s);
  CutPower("");
  StartAllBut(&drained);
  ExpectAllIsThere();

  drained.Start();
  RunFor(1s);
  CutPower();
  StartAllBut(&drained);
  ExpectToAwait(drained);
}

TEST_F(UnprovedRecord, OneThatWasGivenUpIsNotAwaitedUntilItHasRejoined) {
  Start(2);
  ReplicaProcess& lost = job_->replica(0, 2);
  CutPower();
  StartAllBut(&lost);
  ExpectToAwait(lost);
  job_->ActiveCoordinator().GoOn(Without(lost));
  ExpectAllIsThere();
  CutPower("");
  StartAllBut(&lost);
  ExpectAllIsThere();

  lost.Start();
  Await("it to rejoin", [&] { return ledger().slot_map().releases().empty(); });
  CutPower();
  StartAllBut(&lost);
  ExpectToAwait(lost);
}

TEST_F(UnprovedRecord, TheOperatorsWordHoldsOnlyForTheVersionThatItNamed) {
  Start(2);
  Quiesce();
  const Process& lost = job_->replica(0, 2);
  CutPower();
  StartAllBut(&lost);
  RunFor(2s);
  pb::GoOn consent = Without(lost);
  const pb::Prospect prospect = job_->ActiveCoordinator().Try(consent).value();
  EXPECT_EQ(prospect.waiting_for(), "");
  EXPECT_EQ(prospect.version(), version());
  ExpectToAwait(lost);

  consent.set_version(version() + 1);
  job_->ActiveCoordinator().GoOn(consent);
  RunFor(2s);
  EXPECT_EQ(version(), prospect.version());
  EXPECT_THAT(WaitingFor(), HasSubstr("which `paceline go-on` named"));
}

// The parameter says whether the job is in memory.
class Floor : public UnprovedRecord, public testing::WithParamInterface<bool> {};

TEST_P(Floor, IsGivenUpOnlyByNameAndOnlyOnDisk) {
  Start(2);
  Quiesce();
  const Backup backup = TakeBackup();
  const Version held = version();
  LetWorkersGoOn();
  AwaitProgress();
  CutPower();
  for (ReplicaProcess& replica : job_->replicas())
    replica.disk().contents() = backup.disks.at(&replica);
  for (CoordinatorProcess& coordinator : job_->coordinators())
    coordinator.config().in_memory = GetParam();
  const Process& lost = job_->replica(0, 2);
  StartAllBut(&lost);
  RunFor(2s);
  const pb::Prospect prospect = job_->ActiveCoordinator().Try(Without(lost)).value();
  EXPECT_EQ(prospect.hopeless(), GetParam());
  if (GetParam()) {
    EXPECT_THAT(prospect.waiting_for(), HasSubstr(fmt::format("holds version {}", version())));
  } else {
    EXPECT_EQ(prospect.version(), held);
    EXPECT_THAT(prospect.given_up(),
                testing::ElementsAre(HasSubstr(fmt::format("up to {}", version()))));
  }
}

INSTANTIATE_TEST_SUITE_P(InMemoryOrNot, Floor, testing::Bool());

TEST_F(UnprovedRecord, ALateHostDoesNotPutBackTheRecordThatWasGivenUp) {
  Start(2);
  Quiesce();
  const Backup backup = TakeBackup();
  LetWorkersGoOn();
  AwaitProgress();
  CutPower();
  const RecordFloor given_up{job_->etcd().value()};
  const Version lost = job_->etcd().record().version();
  for (ReplicaProcess& replica : job_->replicas())
    replica.disk().contents() = backup.disks.at(&replica);
  // The job stays between the operator's word and its first commit.
  std::optional<RecordFloor> lowered;
  job_->etcd().set_filter([&](const Process&, const std::optional<Etcd::Swap>& swap) {
    if (!swap || ParseRecord(swap->desired).version() >= lost) return Etcd::Fate::kAnswered;
    lowered = RecordFloor{swap->desired};
    return Etcd::Fate::kLost;
  });
  StartAllBut(nullptr);
  RunFor(2s);
  pb::GoOn consent;
  consent.set_from_less(true);
  job_->ActiveCoordinator().GoOn(consent);
  Await("a lower record", [&] { return lowered.has_value(); });
  EXPECT_FALSE(RaiseTo(given_up, lowered.value(), job_->etcd().life()));
  EXPECT_EQ(HighestFloor(std::vector{given_up, lowered.value()}), lowered);
}

TEST_F(UnprovedRecord, AVersionThatAServerHasShownStaysAFloor) {
  Start(2);
  const Backup backup = TakeBackup();
  RunFor(1s);
  Quiesce();
  CutPower(backup.record);
  ReplicaProcess& good = job_->replica(0, 0);
  ReplicaProcess& late = job_->replica(0, 2);
  for (ReplicaProcess* old : {&job_->replica(0, 1), &late})
    old->disk().contents() = backup.disks.at(old);
  StartAllBut(&late);
  RunFor(2s);
  good.CutPower();
  good.disk().contents() = {};
  good.Start();
  RunFor(1s);
  late.Start();
  RunFor(2s);
  EXPECT_THAT(WaitingFor(), HasSubstr("a replica of shard 0 that holds version"));
}

TEST_F(UnprovedRecord, AnOldSlotMapThatMisfitsTheEditedJobFileGivesWayToTheReplicas) {
  plan_.spares = 1;
  Start(2);
  job_->admin().Vacate(job_->replica(0, 0).name());
  Await("a newcomer", [&] { return !job_->etcd().record().slot_map().assignments().empty(); });
  const std::string record = job_->etcd().value();
  Await("a move", [&] { return world_.counted("slot moved") > 0; });
  AwaitProgress();
  CutPower(record);
  for (CoordinatorProcess& coordinator : job_->coordinators()) {
    CoordinatorConfig& config = coordinator.config();
    config.shards[0][0] = std::exchange(config.spares, {}).at(0);
  }
  StartAllBut(&job_->replicas().front());
  ExpectAllIsThere();
}

TEST_F(UnprovedRecord, EmptyReplicasWaitToBeFounded) {
  Start(2);
  CutPower("");
  for (ReplicaProcess& replica : job_->replicas()) replica.disk().contents() = {};
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Start();
  RunFor(2s);
  StartAllBut(nullptr);
  RunFor(2s);
  EXPECT_THAT(WaitingFor(), HasSubstr("`paceline found`"));
}

TEST_F(UnprovedRecord, AReplicaTakesNoRoundFromAPeerOfAnotherEra) {
  Start(2);
  Quiesce();
  ReplicaProcess& backup = job_->Backup(0, 1);
  pb::Manifest manifest;
  manifest.set_round(ledger().round() + 1);
  manifest.set_parent(ledger().round());
  manifest.set_version(version() + 1);
  Message message;
  pb::Rounds& rounds = *message.envelope.mutable_rounds();
  rounds.set_era(backup.Report().era() + 1);
  const std::array round = {MakeRound(manifest, Serialize(manifest), {}, {})};
  EncodeRounds(round, *rounds.mutable_rounds(), message.payload);
  backup.Receive(job_->Primary(0).sender(), message);
  EXPECT_EQ(backup.Report().received_round(), ledger().round());
}

}  // namespace
}  // namespace paceline::sim

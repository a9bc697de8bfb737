// Races in which replicas fail, rebuild or change places.
#include <array>

#include "core/protocol/replica/round.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

using Replicas = Story;

TEST_F(Replicas, AWipedReplicaRebuildsUnderLoadAndThenStandsInForAnother) {
  plan_.limits.min_recent_bytes = plan_.limits.max_recent_bytes = 4000;
  Start(3);
  RunFor(1s);
  ReplicaProcess& wiped = job_->Backup(0, 1);
  wiped.Kill();
  wiped.disk().contents() = {};
  wiped.Start();
  Await("the rebuild", [&] { return wiped.Report().caught_up(); });
  EXPECT_GT(world_.counted("image piece sent"), 0);
  job_->Primary(0).Kill();
  AwaitProgress();
  Observe();
}

TEST_F(Replicas, ASpareTakesALostSlotAndThenStandsInForAnother) {
  plan_.spares = 1;
  Start(2);
  job_->Primary(0).CutPower();
  Await(
      "the move", [&] { return world_.counted("slot moved") == 1; }, 40s);
  job_->Backup(0, job_->Primary(0).name() == "xa" ? 1 : 0).CutPower();
  AwaitProgress();
  Observe();
}

TEST_F(Replicas, TheOldHoldersCannotGoOnAloneAfterEtcdForgetsAMove) {
  plan_.shards = 1;
  plan_.spares = 1;
  Start(2);
  auto& replicas = job_->replicas();
  job_->admin().Vacate(replicas[0].name());
  Await("the move", [&] { return world_.counted("slot moved") == 1; });
  // The first two, a majority of the old holders, now miss every later round.
  replicas[1].CutPower();
  AwaitProgress();
  for (auto& coordinator : job_->coordinators()) coordinator.CutPower();
  replicas[2].CutPower();
  replicas[3].CutPower();
  job_->etcd().RollBack(100000);
  ASSERT_EQ(world_.counted("etcd forgot a move"), 1);

  const Version before = version();
  replicas[1].Start();
  for (auto& coordinator : job_->coordinators()) coordinator.Start();
  RunFor(3s);
  EXPECT_EQ(version(), before);
  pb::GoOn consent;
  consent.add_without(replicas[2].name());
  // Consent lapses each time that a stage of the move is restored.
  for (int stage = 0; stage < 3; ++stage) {
    job_->ActiveCoordinator().GoOn(consent);
    RunFor(2s);
  }
  EXPECT_EQ(version(), before);  // It does not stand in for a majority of the new holders.
  replicas[3].Start();
  RunFor(3s);
  EXPECT_EQ(version(), before);  // With the move restored, every holder must answer again.
  job_->ActiveCoordinator().GoOn(consent);
  AwaitProgress();
  Observe();
}

TEST_F(Replicas, AMoveStandsAfterEtcdForgetsOnlyItsLastStage) {
  plan_.shards = 1;
  plan_.spares = 1;
  Start(2);
  job_->admin().Vacate("s0a");
  Await("the move", [&] { return world_.counted("slot moved") == 1; });
  AwaitProgress();
  while (world_.counted("etcd forgot a move") == 0) job_->etcd().RollBack(1);
  AwaitProgress();
  EXPECT_EQ(job_->replica(0, 0).name(), "xa");
  EXPECT_EQ(world_.counted("slot moved"), 1);
  Observe();
}

TEST_F(Replicas, AMoveMayCommitAgainByALateSwapAfterEtcdForgetsItsSuccessor) {
  plan_.shards = 1;
  plan_.spares = 1;
  Start(2);
  std::optional<pb::CommitRecord> expected;
  Process& first = job_->ActiveCoordinator();
  job_->etcd().set_filter([&](const Process& caller, const std::optional<Etcd::Swap>& swap) {
    if (&caller != &first || !swap || MovedSlots(ParseRecord(swap->desired).slot_map()).empty()) {
      return Etcd::Fate::kAnswered;
    }
    expected = ParseRecord(swap->expected);
    return Etcd::Fate::kHeld;
  });
  job_->admin().Vacate("s0a");
  Await("the swap that ends the move", [&] { return expected.has_value(); });
  first.Kill();
  Await("the successor's move", [&] { return world_.counted("slot moved") == 1; });
  AwaitProgress();
  while (job_->etcd().record().generation() > expected->generation()) job_->etcd().RollBack(1);
  job_->etcd().ReleaseHeld();
  EXPECT_EQ(world_.counted("slot moved"), 2);
  job_->etcd().set_filter(nullptr);
  AwaitProgress();
  EXPECT_EQ(job_->replica(0, 0).name(), "xa");
  Observe();
}

TEST_F(Replicas, AReplicaWhoseWeightsWentWrongRebuilds) {
  plan_.shards = 1;
  plan_.habits.read_percent = 0;
  Start(2);
  Quiesce();
  ReplicaProcess& wrong = job_->Backup(0, 1);
  wrong.Kill();
  // As bad memory would, before the log's checksum was made. The oracle must look away meanwhile.
  for (SimulatedDisk::Record& record : wrong.disk().contents().log) {
    const auto entry = Parse<pb::LogEntry>(record.parts[0]);
    if (entry.rounds_size() != 1 || entry.rounds(0).delta_parts() == 0) continue;
    std::string floats(record.parts.back().text());
    floats[floats.size() - 2] ^= 1;
    record.parts.back() = Bytes::CopyOf(floats);
  }
  const auto watch = std::bind_front(&ServerOracle::OnSend, &job_->server_oracle());
  job_->network().set_tap([&](const Process& from, const Process& to, const Message& message) {
    if (&from != &wrong) watch(from, to, message);
  });
  wrong.Start();
  Await("the rebuild", [&] { return world_.counted("image piece sent") > 0; });
  Await("its end", [&] { return wrong.Report().caught_up(); });

  job_->network().set_tap(watch);
  job_->Primary(0).Kill();
  LetWorkersGoOn();
  AwaitProgress();
  Observe();
}

TEST_F(Replicas, ASpareThatServesOneShardIsNotDirectedAsAnothers) {
  plan_.spares = 1;
  Start(2);
  // As after a rollback of etcd: it has a shard, and the coordinator knows only its earlier offer.
  ReplicaProcess& spare = job_->replicas().back();
  spare.CutPower();
  spare.disk().contents().shard = 1;
  job_->admin().Vacate("s0b");
  Await("the plan", [&] { return job_->etcd().record().slot_map().assignments_size() == 1; });
  spare.Start();
  RunFor(2s);
  EXPECT_EQ(world_.counted("slot moved"), 0);
  AwaitProgress();
}

TEST_F(Replicas, AReplicaVotesForTheHighestOfRoundsThatArriveTogether) {
  plan_.shards = 1;
  Start(2);
  Quiesce();
  ReplicaProcess& backup = job_->Backup(0, 1);
  const RoundId root = ledger().round();
  const auto round = [&](RoundId id, RoundId parent, Version above) {
    pb::Manifest manifest;
    manifest.set_round(id);
    manifest.set_parent(parent);
    manifest.set_version(version() + above);
    return MakeRound(manifest, Serialize(manifest), {}, {});
  };
  // The newest has waited for its parent, which comes with a child that was abandoned.
  const std::array rounds = {round(root + 300, root + 100, 2), round(root + 100, root, 1),
                             round(root + 200, root + 100, 2)};
  Message message;
  message.envelope.mutable_rounds()->set_fetched(true);
  message.envelope.mutable_rounds()->set_era(backup.Report().era());
  EncodeRounds(rounds, *message.envelope.mutable_rounds()->mutable_rounds(), message.payload);
  backup.Receive(job_->Primary(0).sender(), message);
  EXPECT_EQ(backup.Report().received_round(), root + 300);
}

TEST_F(Replicas, AReplicaTakesNoRoundOfAnotherShard) {
  Start(2);
  // A copy of each that goes to a backup reaches the other shard first.
  ReplicaProcess& sender = job_->Primary(0);
  ReplicaProcess& stranger = job_->Backup(1, 1);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    if (&from == &sender && message.envelope.has_rounds()) stranger.Receive(from.sender(), message);
    return Network::Verdict::kPass;
  });
  RunFor(1s);
  AwaitProgress();
  Observe();
}

TEST_F(Replicas, ReadsGoOnAsSoonAsANewCoordinatorIsFound) {
  plan_.replicas = plan_.coordinators = 1;
  Start(3);
  Quiesce();
  for (Process* server : job_->Servers()) server->CutPower();
  LetWorkersGoOn();
  RunFor(10s);
  // So no worker ever hears that a replica was away.
  Lose(pb::Envelope::kView);
  for (Process* server : job_->Servers()) server->Start();
  RunFor(200ms);
  Deliver();
  AwaitProgress(500ms);
}

TEST_F(Replicas, ReadsGoOnAsSoonAsALongOutageEnds) {
  plan_.replicas = 1;
  Start(3);
  Quiesce();
  job_->Primary(0).Kill();
  LetWorkersGoOn();
  RunFor(10s);
  job_->Primary(0).Start();
  AwaitProgress(400ms);
}

TEST_F(Replicas, ANewPrimaryNeverSumsARoundThatTheOldOneSummed) {
  Start(3);
  Quiesce();
  // Shard 0 prepares with a bare majority, while shard 1 keeps the round open.
  ReplicaProcess& primary = job_->Primary(0);
  job_->network().Cut(primary, job_->Backup(0, 2));
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    const bool lost =
        message.envelope.has_fetch() || (message.envelope.has_seal() && &to == &job_->Primary(1));
    return lost ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  LetWorkersGoOn();
  Await("a vote", [&] { return primary.Report().prepared_round() > ledger().round(); });
  RunFor(20ms);
  primary.Kill();
  RunFor(20ms);
  primary.disk().contents().log.pop_back();
  primary.Start();
  RunFor(400ms);
  Deliver();
  AwaitProgress();
  Observe();
}

}  // namespace
}  // namespace paceline::sim

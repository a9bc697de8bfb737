// What becomes of the servers, steps and clients that a job has gone on without.
#include "core/protocol/client/seen_history.h"
#include "sim/unproved_record.h"

namespace paceline::sim {
namespace {

using Verdict = Network::Verdict;

class GivingUp : public UnprovedRecord {
 protected:
  // Leaves a round of steps in the log of shard 0's primary, and of no other replica of that shard.
  ReplicaProcess& LogStepsOnThePrimaryAlone() {
    Start(2);
    Quiesce();
    ReplicaProcess& primary = job_->Primary(0);
    Lose(Kind::kRounds);
    LetWorkersGoOn();
    Await("a round", [&] { return primary.Report().prepared_round() > ledger().round(); });
    return primary;
  }

  void GoOnAfterAPowerCutWithout(const Process& lost) {
    CutPower();
    Deliver();
    StartAllBut(&lost);
    RunFor(2s);
    job_->ActiveCoordinator().GoOn(Without(lost));
  }

  void ExpectToSetAside(ReplicaProcess& replica) {
    replica.Start();
    EXPECT_THAT([&] { RunFor(2s); }, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(
                                         replica.name() + " takes its history for a lost one")));
  }

  void ExpectToCatchUp(ReplicaProcess& replica) {
    replica.Start();
    Await("it to catch up", [&] { return replica.IsWitness(); });
  }

  bool IsLastResort(const Process& server) {
    return std::ranges::any_of(job_->ActiveCoordinator().Status().spares(), [&](const auto& spare) {
      return spare.node().name() == server.name() && spare.vacated();
    });
  }
};

TEST_F(GivingUp, ADiskAloneShowsTheLastCommitOfAnIdleJob) {
  Start(2);
  Quiesce();
  CutPower();
  for (ReplicaProcess& replica : job_->replicas()) {
    replica.Start();
    EXPECT_EQ(replica.Report().applied_version(), version());
  }
}

TEST_F(GivingUp, LoggedStepsThatNoRecoveryHeardOfAreSetAside) {
  ReplicaProcess& lost = LogStepsOnThePrimaryAlone();
  GoOnAfterAPowerCutWithout(lost);
  ExpectAllIsThere();
  job_->ActiveCoordinator().Kill();
  ExpectAllIsThere();
  ExpectToSetAside(lost);
}

TEST_F(GivingUp, LoggedStepsAreSetAsideThoughTheJobHasYetToCommit) {
  ReplicaProcess& lost = LogStepsOnThePrimaryAlone();
  const Version before = version();
  GoOnAfterAPowerCutWithout(lost);
  Lose(Kind::kSeal);
  RunFor(500ms);
  ExpectToSetAside(lost);
  EXPECT_EQ(version(), before);
}

TEST_F(GivingUp, LoggedStepsAreSetAsideIfAnotherDiskAnsweredUnderTheSameName) {
  ReplicaProcess& replica = LogStepsOnThePrimaryAlone();
  CutPower();
  Deliver();
  const SimulatedDisk::Contents good = std::exchange(replica.disk().contents(), {});
  StartAllBut(nullptr);
  ExpectAllIsThere();
  replica.Kill();
  replica.disk().contents() = good;
  ExpectToSetAside(replica);
}

TEST_F(GivingUp, LoggedStepsThatAProvedRecordLacksAreOnlyDropped) {
  ReplicaProcess& replica = LogStepsOnThePrimaryAlone();
  replica.Kill();
  job_->ActiveCoordinator().Kill();
  Deliver();
  ExpectAllIsThere();
  GoOnAfterAPowerCutWithout(replica);
  ExpectAllIsThere();
  ExpectToCatchUp(replica);
}

// The parameter says whether the replica restarts between its answer and its first directive.
class HeardSteps : public GivingUp, public testing::WithParamInterface<bool> {};

TEST_P(HeardSteps, AreOnlyDroppedIfAnotherShardLacksThem) {
  plan_.shards = 2;
  Start(2);
  Quiesce();
  ReplicaProcess& replica = job_->Primary(0);
  Lose(Kind::kSeal, nullptr, &job_->Primary(1));
  LetWorkersGoOn();
  Await("a round", [&] { return replica.Report().prepared_round() > ledger().round(); });
  CutPower();
  Lose(Kind::kDirective, nullptr, &replica);
  StartAllBut(nullptr);
  ExpectAllIsThere();
  if (GetParam()) replica.Kill();
  Deliver();
  ExpectToCatchUp(replica);
}

INSTANTIATE_TEST_SUITE_P(RestartedOrNot, HeardSteps, testing::Bool());

TEST_F(GivingUp, AWordThatComesOnceTheJobRunsIsRecorded) {
  Start(2);
  ReplicaProcess& lost = job_->replica(0, 2);
  lost.Kill();
  RunFor(2s);
  pb::GoOn consent = Without(lost);
  consent.add_without(job_->replica(0, 1).name());
  job_->ActiveCoordinator().GoOn(consent);
  Await("its record", [&] { return !ledger().slot_map().releases().empty(); });
  EXPECT_EQ(ledger().slot_map().releases_size(), 1);
  ExpectAllIsThere();
  CutPower();
  StartAllBut(&lost);
  ExpectAllIsThere();
}

TEST_F(GivingUp, ANamedServerThatRunsIsAwaitedUntilItsDiskHasHung) {
  Start(2);
  CutPower();
  ReplicaProcess& sick = job_->replica(0, 2);
  sick.DelayNextWork(Lane::kLog, 1000s);
  StartAllBut(nullptr);
  RunFor(2s);
  job_->ActiveCoordinator().GoOn(Without(sick));
  const Version before = version();
  RunFor(5s);
  EXPECT_EQ(version(), before);
  for (int second = 0; second < 10; ++second) {  // As the command repeats its word.
    job_->ActiveCoordinator().GoOn(Without(sick));
    RunFor(1s);
  }
  ExpectAllIsThere();
  RunFor(1s);
  ASSERT_EQ(ledger().slot_map().releases_size(), 1);
  EXPECT_TRUE(ledger().slot_map().releases(0).away());
}

TEST_F(GivingUp, AServerThatIsDrainedAfterwardsIsALastResort) {
  plan_.spares = 1;
  Start(2);
  ReplicaProcess& lost = job_->replica(0, 2);
  GoOnAfterAPowerCutWithout(lost);
  ExpectAllIsThere();
  Vacate(lost);
  lost.Start();
  RunFor(1s);
  EXPECT_TRUE(IsLastResort(lost));
}

TEST_F(GivingUp, AServerThatWasDrainedBeforeStaysALastResort) {
  plan_.spares = 1;
  Start(2);
  ReplicaProcess& drained = job_->replica(0, 2);
  ReplicaProcess& spare = Vacate(drained);
  GoOnAfterAPowerCutWithout(drained);
  ExpectAllIsThere();
  drained.Start();
  RunFor(1s);
  EXPECT_TRUE(IsLastResort(drained));
  Vacate(spare);
  Await("it to rejoin", [&] { return ledger().slot_map().releases_size() == 1; });
}

// The parameter is the kind of message that comes as if from another history.
class Fence : public GivingUp, public testing::WithParamInterface<pb::Envelope::BodyCase> {};

TEST_P(Fence, KeepsOutAClientOfAnotherHistory) {
  Start(1);
  Quiesce();
  bool forging = false;
  job_->network().set_filter([&](const Process& from, const Process& to, Message message) {
    if (forging || &from != &worker(0) || message.envelope.body_case() != GetParam())
      return Verdict::kPass;
    message.envelope.mutable_seen()->set_term(1);
    forging = true;
    job_->network().Send(worker(0), to.peer(), std::move(message));
    forging = false;
    return Verdict::kDrop;
  });
  const uint64_t saved = worker(0).saved();
  LetWorkersGoOn();
  RunFor(1s);
  EXPECT_EQ(worker(0).saved(), saved);
}

INSTANTIATE_TEST_SUITE_P(PushesAndBeats, Fence,
                         testing::Values(pb::Envelope::kStage, pb::Envelope::kClientBeat));

// The parameter says whether the coordinator may have been deposed.
class ClientAhead : public GivingUp, public testing::WithParamInterface<bool> {};

TEST_P(ClientAhead, IsToldOfLostStepsOnlyByACoordinatorThatLeads) {
  Start(1);
  Quiesce();
  pb::View of_lost_history;
  of_lost_history.mutable_ledger()->set_version(version() + 100);
  pb::Term& term = *of_lost_history.mutable_ledger()->add_terms();
  term.set_first_version(1);
  term.set_id(1);
  SeenHistory seen;
  ASSERT_TRUE(seen.Admit(of_lost_history));

  CoordinatorProcess& coordinator = job_->ActiveCoordinator();
  Process& client = job_->admin();
  client.Pause();
  RunFor(10ms);
  if (GetParam()) job_->etcd().CutOff(coordinator);
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    if (&to == &client && message.envelope.view().after_beat() == 0)
      seen.Admit(message.envelope.view());
    return Verdict::kPass;
  });
  Message beat;
  beat.envelope.mutable_client_beat()->set_seen_version(version() + 100);
  coordinator.Receive(client.sender(), beat);
  RunFor(1s);
  EXPECT_EQ(seen.refusal().empty(), GetParam());
  EXPECT_NE(ledger().events().rbegin()->text().starts_with("the job has lost steps"), GetParam());
}

INSTANTIATE_TEST_SUITE_P(DeposedOrNot, ClientAhead, testing::Bool());

}  // namespace
}  // namespace paceline::sim

// Telling a job's history from one that it has given up.
#include "core/protocol/client/seen_history.h"
#include "core/protocol/ledger/fence.h"
#include "core/protocol/ledger/rules.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

// Each term is its first version and its id.
pb::View ViewOf(uint64_t generation, Version version,
                const std::vector<std::pair<Version, uint64_t>>& terms) {
  pb::View view;
  view.set_generation(generation);
  view.mutable_ledger()->set_version(version);
  for (const auto& [first_version, id] : terms) {
    pb::Term& term = *view.mutable_ledger()->add_terms();
    term.set_first_version(first_version);
    term.set_id(id);
  }
  return view;
}

SeenHistory AtVersion50(bool may_return = false) {
  SeenHistory seen(may_return);
  EXPECT_TRUE(seen.Admit(ViewOf(1, 5, {{1, 100}})));
  EXPECT_TRUE(seen.Admit(ViewOf(2, 50, {{1, 100}, {20, 200}})));
  return seen;
}

TEST(SeenHistory, SuccessorsAndDeposedCoordinatorsAreOnIt) {
  SeenHistory seen = AtVersion50();
  EXPECT_TRUE(seen.Admit(ViewOf(3, 0, {})));
  EXPECT_TRUE(seen.Admit(ViewOf(1, 19, {{1, 100}})));
  EXPECT_TRUE(seen.Admit(ViewOf(3, 51, {{20, 200}, {51, 300}})));
  EXPECT_TRUE(seen.Admit(ViewOf(99, 900, {{800, 400}})));
}

TEST(SeenHistory, AJobThatWentOnFromLessIsRefusedHoweverFarItHasCome) {
  for (const Version version : {50, 51, 900}) {
    SeenHistory seen = AtVersion50();
    EXPECT_FALSE(seen.Admit(ViewOf(2, version, {{50, 201}})));
    EXPECT_THAT(seen.refusal(), testing::HasSubstr("has seen version 50"));
  }
  EXPECT_FALSE(AtVersion50().Admit(ViewOf(2, 11, {{11, 201}})));
}

TEST(SeenHistory, TheStuckCoordinatorOfALostHistoryIsOnlyIgnored) {
  SeenHistory seen = AtVersion50();
  pb::View stuck = ViewOf(1, 70, {{1, 100}});
  stuck.set_waiting_for("etcd does not answer");
  EXPECT_FALSE(seen.Admit(stuck));
  EXPECT_EQ(seen.refusal(), "");
}

TEST(SeenHistory, AReadCountsAsAViewDoes) {
  SeenHistory seen = AtVersion50();
  seen.NoteRead(SeenAt(60, seen.terms()));
  EXPECT_TRUE(seen.Admit(ViewOf(2, 55, {{20, 200}})));
  EXPECT_EQ(seen.version(), 60);
  EXPECT_TRUE(SeenHistory(seen).Admit(ViewOf(3, 61, {{20, 200}, {61, 300}})));
  EXPECT_FALSE(seen.Admit(ViewOf(3, 58, {{20, 200}, {58, 300}})));
  EXPECT_THAT(seen.refusal(), testing::HasSubstr("has seen version 60"));
}

TEST(SeenHistory, OnlyAReaderGoesOnOnceTheLostStepsAreBack) {
  for (const bool may_return : {false, true}) {
    SeenHistory seen = AtVersion50(may_return);
    EXPECT_FALSE(seen.Admit(ViewOf(2, 11, {{11, 201}})));
    EXPECT_FALSE(seen.Admit(ViewOf(2, 52, {{20, 200}})));     // It was on its way.
    EXPECT_FALSE(seen.Admit(ViewOf(99, 900, {{800, 400}})));  // It cannot tell.
    EXPECT_EQ(seen.Admit(ViewOf(3, 51, {{20, 200}, {51, 300}})), may_return);
    EXPECT_EQ(seen.refusal().empty(), may_return);
  }
}

// A copy of a job, as far as its lineage goes.
struct Branch {
  // Adds a term with this many rounds.
  void Run(uint64_t generation, int rounds, bool saves, uint32_t rules = kRules) {
    for (int round = 1; round <= rounds; ++round) {
      pb::Manifest manifest;
      manifest.set_rules(rules);
      manifest.set_parent(ledger.round());
      manifest.set_round(FirstStampOf(generation) + round);
      manifest.set_version(ledger.version() + 1);
      manifest.set_unix_millis(saves ? 1 : 0);
      manifest.set_quiet_rounds(saves ? 0 : ledger.quiet_rounds() + 1);
      NoteTerm(manifest, *ledger.mutable_terms());
      ledger.set_round(manifest.round());
      ledger.set_version(manifest.version());
      ledger.set_quiet_rounds(manifest.quiet_rounds());
    }
  }

  pb::LedgerState ledger;
};

TEST(Terms, AnIdleHistoryShowsThatItSavedNothingHoweverOftenItsCoordinatorChanged) {
  Branch idle;
  idle.Run(1, 10, /*saves=*/true);
  std::vector<Branch> rivals(3, idle);
  rivals[0].Run(2, 1, /*saves=*/true);
  rivals[1].Run(2, 40, /*saves=*/true);
  rivals[2].Run(2, 1000, /*saves=*/true);
  std::vector<Branch> earlier;
  for (uint64_t generation = 2; generation < 200; ++generation) {
    earlier.push_back(idle);
    idle.Run(generation, 1, /*saves=*/false);
    ASSERT_LE(idle.ledger.terms_size(), 64);
    for (const Branch& rival : rivals)
      ASSERT_EQ(PartingOf(TipOf(idle.ledger), TipOf(rival.ledger)), 11) << generation;
    for (const Branch& copy : earlier)
      ASSERT_EQ(PartingOf(TipOf(idle.ledger), TipOf(copy.ledger)), std::nullopt) << generation;
  }
}

TEST(Terms, RoundsOfEarlierRulesLeaveNoGap) {
  Branch idle;
  for (uint64_t generation = 1; generation <= 100; ++generation)
    idle.Run(generation, 1, /*saves=*/generation == 1, kRulesWithGapsInTerms - 1);
  EXPECT_EQ(idle.ledger.terms(0).first_version(), 37);
}

// The parameter is for how many seconds the lost history ran: it is the shorter or the longer one.
class Lineage : public Story, public testing::WithParamInterface<int> {};

TEST_P(Lineage, AReplicaOfALostHistoryStopsBeforeItServesOrIsOverwritten) {
  plan_.shards = 1;
  World other_world(7, nullptr);
  other_world.RunFor(1s);
  Cluster other(other_world, plan_);
  other.StartWorker("other", plan_.habits);
  other_world.RunFor(GetParam() * 1s);
  const SimulatedDisk::Contents lost = other.Primary(0).disk().contents();

  Start(1);
  RunFor(4s);
  job_->ActiveCoordinator().Kill();
  AwaitProgress();
  ReplicaProcess& replica = job_->Backup(0, 1);
  // The oracle knows only one history.
  job_->network().set_tap([&](const Process& from, const Process& to, const Message& message) {
    if (&from != &replica) job_->server_oracle().OnSend(from, to, message);
  });
  replica.Kill();
  replica.disk().contents() = lost;
  replica.Start();
  EXPECT_THAT([&] { RunFor(1s); }, testing::ThrowsMessage<std::runtime_error>(
                                       testing::HasSubstr("takes its history for a lost one")));
  EXPECT_FALSE(replica.Report().caught_up());
  EXPECT_EQ(replica.disk().contents().log.size(), lost.log.size());
}

TEST_P(Lineage, AServerWithoutASlotComparesItsHistoryToo) {
  plan_.shards = 1;
  plan_.spares = 1;
  plan_.lists_spares = false;
  World other_world(7, nullptr);
  other_world.RunFor(1s);
  Cluster other(other_world, plan_);
  other.StartWorker("other", plan_.habits);
  other_world.RunFor(GetParam() * 1s);

  Start(1);
  job_->ActiveCoordinator().Kill();
  RunFor(4s);
  ReplicaProcess& spare = job_->replicas().back();
  job_->network().set_tap([&](const Process& from, const Process& to, const Message& message) {
    if (&from != &spare) job_->server_oracle().OnSend(from, to, message);
  });
  spare.Kill();
  spare.disk().contents() = other.Primary(0).disk().contents();
  spare.disk().contents().shard = 0;
  spare.Start();
  EXPECT_THAT([&] { RunFor(2s); }, testing::ThrowsMessage<std::runtime_error>(
                                       testing::HasSubstr("takes its history for a lost one")));
}

INSTANTIATE_TEST_SUITE_P(ShorterOrLonger, Lineage, testing::Values(1, 20));

}  // namespace
}  // namespace paceline::sim

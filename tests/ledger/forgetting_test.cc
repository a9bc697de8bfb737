// The ledger stays small, and what it forgets can be had back from the archive.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <numeric>

#include "core/model/read_plan.h"
#include "core/protocol/client/restore_script.h"
#include "core/protocol/coordinator/command_filter.h"
#include "core/protocol/ledger/pass_queue.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class Forgetting : public LedgerTest {
 protected:
  void BeginKeeping(uint32_t kept) {
    Genesis(kAsync).set_departed_kept(kept);
    Join("resident");
    next_.set_start(true);
    Round();
  }

  void Round() {
    const RoundEffect effect = Commit();
    for (uint32_t i = 0; i < 2; ++i) WriteArchive(effect.archived, {i, 2}, shards_[i]);
  }

  pb::Join& JoinAfterLookUp(const std::string& name) {
    pb::Join& join = Join(name);
    join.set_absent_at(ledger_.version());
    if (ledger_.FindWorker(name) != nullptr || ledger_.ForgottenSince(name) == 0) return join;
    if (const auto found = LookUp<pb::WorkerRecord>(KeyOfWorker(name))) {
      *join.mutable_recalled() = *found;
      join.set_replaces(found->member());
    }
    return join;
  }

  void Visit(const std::string& name, const std::string& cursor, bool default_name = false) {
    JoinAfterLookUp(name).set_default_name(default_name);
    Round();
    Step(name).set_cursor(cursor);
    Depart(name);
    Round();
  }

  template <typename Record>
  std::optional<Record> LookUp(ArchiveKey key) {
    std::vector<uint64_t> keys(RowsOfEntry({.record = std::string(2 * kMaxCursorBytes, ' ')}));
    std::iota(keys.begin(), keys.end(), key);
    const TableKeys wanted{&ArchiveSpec(), keys};
    const ReadPlan plan(std::span(&wanted, 1), 2);
    const std::array answers = {shards_[0].Read(plan.queries()[0]),
                                shards_[1].Read(plan.queries()[1])};
    const std::optional<std::string> bytes = RecordIn(plan.Assemble(answers)[0].As<float>());
    Record record;
    return bytes && record.ParseFromString(*bytes) ? std::optional(record) : std::nullopt;
  }

  static std::string CursorOf(int visitor) {
    std::string cursor(kMaxCursorBytes - visitor % 100, '\0');
    for (size_t i = 0; i < cursor.size(); ++i) cursor[i] = static_cast<char>(Mix(visitor + i));
    return cursor;
  }

  std::array<Shard, 2> shards_ = {Shard({0, 2}, RunInTurn), Shard({1, 2}, RunInTurn)};
};

TEST_F(Forgetting, NamedWorkersLeaveTheLedgerAndComeBackWithTheirCursors) {
  BeginKeeping(8);
  for (int i = 0; i < 300; ++i) {
    Visit(fmt::format("pod-{}", i), CursorOf(i));
    ASSERT_LE(state().workers_size(), 11);
  }
  for (int i = 0; i < 300; ++i) {
    const std::string name = fmt::format("pod-{}", i);
    JoinAfterLookUp(name);
    Round();
    EXPECT_EQ(Worker(name).cursor(), CursorOf(i));
    EXPECT_GT(Worker(name).next_clock(), 0) << "it saved clock 0 before";
  }
}

TEST_F(Forgetting, DefaultNamesThatLeftCostNothingAnywhere) {
  BeginKeeping(kDepartedKept);
  for (int i = 0; i < 2000; ++i) Visit(fmt::format("host-{}", i), "cursor", /*default_name=*/true);
  EXPECT_LT(state().workers_size(), 100);
  EXPECT_EQ(state().archived_workers() + state().workers_size(), 2001);
  EXPECT_EQ(shards_[0].bytes(), [] {
    Shard empty({0, 2}, RunInTurn);
    empty.Declare(ArchiveSpec());
    return empty.bytes();
  }());
}

TEST_F(Forgetting, ALateCopyOfAJoinDoesNothing) {
  BeginKeeping(0);
  const pb::Join first = JoinAfterLookUp("a");
  Round();
  Depart("a");
  Round();
  EXPECT_NE(ledger_.FindWorker("a"), nullptr) << "no view could have told it that it has left";
  Round();
  ASSERT_EQ(ledger_.FindWorker("a"), nullptr);
  EXPECT_FALSE(ledger_.Admits(first));
}

TEST_F(Forgetting, ALookUpIsVoidOnceTheNameHasBeenBack) {
  BeginKeeping(0);
  Visit("a", "old");
  Round();
  const pb::Join slow = JoinAfterLookUp("a");
  next_.clear_joins();
  EXPECT_TRUE(ledger_.Admits(slow));
  Visit("a", "new");
  Round();
  EXPECT_FALSE(ledger_.Admits(slow));
}

TEST_F(Forgetting, ARecalledRecordCannotEndAnotherWorker) {
  BeginKeeping(0);
  pb::Join& join = Join("a");
  join.mutable_recalled()->set_member(Worker("resident").member());
  join.set_replaces(join.recalled().member());
  EXPECT_FALSE(ledger_.Admits(join));
}

TEST_F(Forgetting, AParkedWorkerIsNeverForgotten) {
  BeginKeeping(0);
  Depart("resident");
  next_.mutable_departures(0)->set_parks(true);
  Visit("a", "");
  Round();
  EXPECT_EQ(ledger_.FindParked(Worker("resident").member()), &Worker("resident"));
}

TEST_F(Forgetting, AnAbandonedPassGoesOnWhereItStopped) {
  BeginKeeping(0);
  AskForPass("resident", "first", 100);
  Round();
  Step("resident").mutable_pass()->set_used(3);
  AskForPass("resident", "second", 100);
  Round();
  ASSERT_EQ(ledger_.FindPass("first"), nullptr);
  ASSERT_NE(ledger_.FindPass("second"), nullptr);

  AskForPass("resident", "first", 100);
  Round();
  ASSERT_TRUE(LastOutcome().has_absent_at());
  pb::Command::JoinPass& again = AskForPass("resident", "first", 100);
  again.set_absent_at(LastOutcome().absent_at());
  *again.mutable_recalled() = LookUp<pb::PassRecord>(KeyOfPass("first")).value();
  Round();
  EXPECT_EQ(Worker("resident").share(0).begin(), 3);
  EXPECT_EQ(ledger_.FindPass("first")->saved(), 3);
}

TEST_F(Forgetting, AForgottenFinishedPassIsAnsweredWithoutARound) {
  BeginKeeping(0);
  AskForPass("resident", "first", 2).set_fingerprint("monday");
  Round();
  unix_millis_ = 77;
  Step("resident").mutable_pass()->set_used(2);
  AskForPass("resident", "empty", 0);
  Round();

  pb::Command::JoinPass& join = AskForPass("resident", "first", 2);
  const auto answer = [&] {
    return CommandFilter(ledger_).AnswerWithoutRound(Role::kWorker, next_.commands(0)).value();
  };
  join.set_absent_at(answer().absent_at());
  *join.mutable_recalled() = LookUp<pb::PassRecord>(KeyOfPass("first")).value();
  EXPECT_EQ(answer().pass_finished_unix_millis(), 77);
  join.set_fingerprint("tuesday");
  EXPECT_THAT(answer().error(), testing::HasSubstr("other data"));
}

TEST_F(Forgetting, AnOldLogForgetsNothingAndTheFirstNewRoundCatchesUp) {
  rules_ = kFirstRules;
  BeginKeeping(8);
  for (int i = 0; i < 100; ++i) Visit(fmt::format("pod-{}", i), CursorOf(i));
  EXPECT_EQ(state().workers_size(), 101);
  rules_ = kRules;
  Round();
  EXPECT_EQ(state().workers_size(), 9);
  EXPECT_GT(ledger_.ForgottenSince("pod-0"), 0);
  EXPECT_EQ(LookUp<pb::WorkerRecord>(KeyOfWorker("pod-0")).value().cursor(), CursorOf(0));
}

TEST_F(Forgetting, ALateCopyOfARefusedDeclarationGetsNoRound) {
  BeginKeeping(8);
  next_.set_free_bytes(0);
  pb::TableSpec& spec = *Command().mutable_declare();
  spec.set_name("large");
  spec.set_size(1000);
  const pb::Command refused = next_.commands(0);
  Round();
  ASSERT_NE(LastOutcome().error(), "");
  while (ledger_.FindOutcome(refused.session(), refused.sequence()) != nullptr) {
    for (int i = 0; i < 1000; ++i) Command().mutable_configure();
    Round();
  }
  EXPECT_FALSE(CommandFilter(ledger_).NeedsRound(Role::kOperator, refused));
  // Its client may only be behind, and will ask again.
  EXPECT_FALSE(CommandFilter(ledger_).AnswerWithoutRound(Role::kOperator, refused));
}

class OldOverwrites : public LedgerTest {
 protected:
  pb::Command Overwrite(Peer session) {
    pb::Command& command = Command(session);
    command.mutable_set_mode()->set_bound(1);
    return command;
  }

  // Each command comes from a session of its own.
  void ForgetAllSoFar(bool by_overwrites) {
    Commit();
    for (const Version now = ledger_.version(); state().forgotten_version() <= now; Commit()) {
      for (int i = 0; i < 1000; ++i) {
        pb::Command& command = Command(++stranger_);
        command.mutable_stop();
        if (by_overwrites) command.mutable_configure();
      }
    }
  }

  bool IsKnown(const pb::Command& command) const {
    return ledger_.FindOutcome(command.session(), command.sequence()) != nullptr;
  }
  bool WouldRun(const pb::Command& command) const {
    return CommandFilter(ledger_).NeedsRound(Role::kOperator, command);
  }

  Peer stranger_ = 1000;
};

TEST_F(OldOverwrites, EachSessionStillLearnsWhetherItsLastOneRan) {
  Begin(0, {"a"});
  const pb::Command earlier = Overwrite(1);
  const pb::Command last = Overwrite(1);
  const pb::Command never_sent = Overwrite(1);
  next_.mutable_commands()->RemoveLast();
  for (int i = 0; i < 3; ++i) ForgetAllSoFar(/*by_overwrites=*/false);
  ledger_ = Ledger(state());
  EXPECT_TRUE(IsKnown(last));
  EXPECT_TRUE(WouldRun(never_sent));
  EXPECT_FALSE(IsKnown(earlier) || WouldRun(earlier));
}

TEST_F(OldOverwrites, NoneRunsAgainOnceTooManySessionsHaveFollowed) {
  Begin(0, {"a"});
  const pb::Command command = Overwrite(1);
  for (int i = 0; i < 3; ++i) ForgetAllSoFar(/*by_overwrites=*/true);
  EXPECT_FALSE(IsKnown(command) || WouldRun(command));
  EXPECT_LT(state().outcomes_size(), 10'000);
}

TEST_F(OldOverwrites, NoneRunsAgainThatEarlierRulesForgot) {
  rules_ = kRulesWithLateClocks;
  Begin(0, {"a"});
  const pb::Command command = Overwrite(1);
  ForgetAllSoFar(/*by_overwrites=*/false);
  EXPECT_FALSE(IsKnown(command) || WouldRun(command));
  rules_ = kRules;
  Commit();
  EXPECT_FALSE(WouldRun(command));
}

TEST_F(Forgetting, ALargeSavedLedgerIsSlimmedWithoutLosingACursor) {
  rules_ = kFirstRules;
  BeginKeeping(8);
  AskForPass("resident", "epoch", 100);
  for (int i = 0; i < 1000; ++i) Visit(fmt::format("pod-{}", i), "cursor");
  const RestoreScript script({.id = 1, .ledger = state()}, {});
  const pb::LedgerState& saved = script.first_command().restore().begin();
  EXPECT_LT(saved.workers_size(), 300);
  EXPECT_EQ(saved.workers_size() + saved.archived_workers(), 1000);
  EXPECT_EQ(CountItems(saved.passes(0).unclaimed()), 100);
}

}  // namespace
}  // namespace paceline

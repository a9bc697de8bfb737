// Assignments that count only if what they were derived from still holds.
#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Conditions : public LedgerTest {
 protected:
  void SetUp() override { Begin(3, {"a", "b"}); }

  pb::Condition& Assign() {
    pb::Command& command = Command();
    command.mutable_assign();
    command.set_has_upload(true);
    pb::Condition& condition = *command.mutable_condition();
    condition.set_since(ledger_.version());
    condition.set_base(ledger_.version());
    return condition;
  }

  pb::Condition::Conflict CommitOne() {
    const RoundEffect effect = Commit();
    EXPECT_EQ(LastOutcome().error(), "");
    EXPECT_EQ(effect.uploads.empty(), LastOutcome().conflict() != pb::Condition::NONE);
    return LastOutcome().conflict();
  }

  void RollBackTo(const pb::LedgerState& saved) {
    pb::Command::Restore& restore = *Command().mutable_restore();
    restore.set_checkpoint(1);
    restore.set_replace(true);
    restore.set_finish(true);
    *restore.mutable_begin() = saved;
    Commit();
  }
};

TEST_F(Conditions, AnyStepEndsAWarmStartThoughTheMinimumStays) {
  Step("a").set_untouched("\x03");  // It is empty.
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
  Step("a").set_examples(1);
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
  EXPECT_EQ(state().minimum(), 0);
}

TEST_F(Conditions, ADeclarationFromBeforeARollbackMakesNoTable) {
  const auto declare = [&](Version since) {
    pb::Command& command = Command();
    command.mutable_declare()->set_name("late");
    command.mutable_declare()->set_dim(1);
    command.mutable_condition()->set_since(since);
    return Commit().declared.size();
  };
  const Version before = ledger_.version();
  RollBackTo(pb::LedgerState(state()));
  EXPECT_EQ(declare(before), 0);
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("rolled back"));
  EXPECT_EQ(declare(ledger_.version()), 1);
}

TEST_F(Conditions, ARollbackVoidsEarlierReadsAndMayUntrainTheJob) {
  const pb::LedgerState saved = state();
  Advance("a", 2);
  const Version read_at = ledger_.version();
  RollBackTo(saved);
  Assign().set_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::ROLLED_BACK);
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
}

TEST_F(Conditions, AMemberThatDiesInTheSameRoundWritesNothing) {
  Assign().set_member(Worker("a").member());
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
  Assign().set_member(Worker("a").member());
  Depart("a", "silent");
  EXPECT_EQ(CommitOne(), pb::Condition::DEAD);
}

TEST_F(Conditions, OfTwoWritersFromOneBaseTheFirstWins) {
  for (const uint64_t topics : {uint64_t{1} << 63, uint64_t{1} << 63, uint64_t{1}}) {
    pb::Condition& condition = Assign();
    condition.set_watched(topics);
    condition.set_written(topics);
  }
  EXPECT_THAT(Commit().uploads, ElementsAre(0, 2));
  ledger_ = Ledger(state());
  pb::Condition& late = Assign();
  late.set_watched(1);
  late.set_base(ledger_.version() - 1);
  EXPECT_EQ(CommitOne(), pb::Condition::WRITTEN);
  Assign().set_watched(1);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
}

TEST_F(Conditions, ARecordIsFreeOnceItsOwnerIsNotLive) {
  Assign().add_absent(HashOf("b"));
  EXPECT_EQ(CommitOne(), pb::Condition::OCCUPIED);
  Depart("b");
  Assign().add_absent(HashOf("b"));
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
}

TEST_F(Conditions, AStepOfTheSameRoundIsAChange) {
  Assign().set_unchanged(true);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
  Step("a").set_examples(1);
  Assign().set_unchanged(true);
  EXPECT_EQ(CommitOne(), pb::Condition::CHANGED);
}

TEST_F(Conditions, OnlyAStepThatHoldsSomethingIsAStepSinceAVersion) {
  Advance("a", 1);
  const Version read_at = ledger_.version();
  Assign();
  Commit();
  Step("b").set_untouched("\x03");
  Assign().set_no_step_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
  Step("b").set_examples(1);
  Assign().set_no_step_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
  EXPECT_EQ(LastOutcome().stepped_at(), ledger_.version());
  ledger_ = Ledger(state());
  Assign().set_no_step_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
}

TEST_F(Conditions, AStepUnderEarlierRulesIsAStepSinceAVersion) {
  const Version read_at = ledger_.version();
  Step("a").set_examples(1);
  Commit();
  pb::LedgerState old = state();
  old.set_rules(kRulesWithSteppedAt - 1);
  old.clear_stepped_at();
  ledger_ = Ledger(old);
  Assign().set_no_step_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
}

TEST_F(Conditions, AWeightlessStepIsAStep) {
  const Version read_at = ledger_.version();
  Step("a").set_weightless(true);
  Assign().set_no_step_since(read_at);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
}

TEST_F(Conditions, ARestoredJobHoldsAStepIfItsCheckpointDoes) {
  const pb::LedgerState without = state();
  Step("a").set_weightless(true);
  Commit();
  const pb::LedgerState with = state();
  RollBackTo(without);
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
  EXPECT_EQ(LastOutcome().stepped_at(), 0);
  RollBackTo(with);
  const Version restored_at = ledger_.version();
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::TRAINED);
  EXPECT_EQ(LastOutcome().stepped_at(), restored_at);
}

TEST_F(Conditions, AJobThatEarlierRulesRolledBackToItsStartIsUntrained) {
  pb::LedgerState old = state();
  old.set_rules(kRulesWithAllWrites - 1);
  old.set_stepped_at(old.version());
  ledger_ = Ledger(old);
  Assign().set_untrained(true);
  EXPECT_EQ(CommitOne(), pb::Condition::NONE);
}

TEST_F(Conditions, OnlyAnAssignmentWithValuesAndNoTopicIsPlain) {
  const auto watch = [this, read_at = ledger_.version()] {
    Commit();
    pb::Condition& condition = Assign();
    condition.set_base(read_at);
    condition.set_watches_plain(true);
    condition.set_written(1);
    return CommitOne();
  };
  Assign().set_written(2);
  Command().mutable_assign();
  EXPECT_EQ(watch(), pb::Condition::NONE);
  Assign();
  EXPECT_EQ(watch(), pb::Condition::WRITTEN);
}

TEST_F(Conditions, OnlyTheNamedTablesAreAddedTo) {
  Assign();
  EXPECT_THAT(Commit().added, IsEmpty());
  Assign();
  Assign().add_added(5);
  EXPECT_THAT(Commit().added, ElementsAre(testing::Pair(1, ElementsAre(5))));
}

}  // namespace
}  // namespace paceline

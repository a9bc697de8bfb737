// What a round asks of each table.
#include "core/protocol/ledger/weighing.h"

#include <gmock/gmock.h>

#include "core/model/optimizer.h"
#include "core/model/table_set.h"
#include "core/protocol/ledger/rules.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

std::string SetOf(std::initializer_list<uint32_t> numbers) {
  std::string set;
  for (const uint32_t number : numbers) AddTable(set, number);
  return set;
}

class Weighing : public LedgerTest {
 protected:
  void DeclareTables(int count) {
    for (int number = 0; number < count; ++number) {
      pb::TableSpec& spec = *Command().mutable_declare();
      spec.set_name(std::to_string(number));
      spec.set_size(1);
      *spec.mutable_optimizer() = MakeOptimizer("Adam", {{"lr", 2}, {"beta1", 0.75}});
    }
    Commit();
  }

  pb::Step& Push(const std::string& name, uint64_t examples,
                 std::initializer_list<uint32_t> tables) {
    pb::Step& step = Step(name);
    step.set_examples(examples);
    step.set_tables(SetOf(tables));
    return step;
  }

  // Seven of eight workers take a step, and leave.
  void LeaveAlone(int64_t bound) {
    Begin(bound, {"slow", "1", "2", "3", "4", "5", "6", "7"});
    for (int other = 1; other < 8; ++other) {
      Push(std::to_string(other), 10, {});
      Depart(std::to_string(other));
    }
    Commit();
  }

  RoundScale Weigh() {
    next_.set_rules(kRules);
    return Commit().scale.value();
  }
};

TEST_F(Weighing, NamesOnlyTheTablesThatWerePushed) {
  Begin(kLockstep, {"a", "b"});
  DeclareTables(4000);
  Push("a", 3, {7, 3999});
  Push("b", 1, {7, 4090});
  const RoundScale scale = Weigh();
  EXPECT_EQ(scale.tables.size(), 2);
  EXPECT_EQ(scale.tables.at(TableIdOf("7")).examples, 4);
  EXPECT_EQ(scale.tables.at(TableIdOf("3999")).examples, 3);
  EXPECT_EQ(scale.tables.at(TableIdOf("3999")).lr, 2);
  EXPECT_EQ(scale.clock_examples, 4);
}

TEST_F(Weighing, APreviewWeighsStepsOfNewSizesAsTheirCommitWill) {
  Begin(3, {"a", "b"});
  DeclareTables(1);
  Push("a", 1, {0});
  Push("b", 4, {0});
  Weigh();
  Push("a", 6, {0});
  FleetDraft fleet(ledger_);
  const RoundScale previewed = WeighRound(ledger_, next_, fleet);
  EXPECT_EQ(previewed.clock_examples, 10);
  EXPECT_EQ(previewed.share, Weigh().share);
}

TEST_F(Weighing, ALongRoundKnowsHowMuchOfItWasPreviewed) {
  Begin(8, {"a"});
  DeclareTables(1);
  Clock clock = 0;
  const auto foresight_of = [&](std::initializer_list<double> reads) {
    for (const double read : reads) {
      pb::Step& step = Push("a", 10, {0});
      step.set_clock(clock);
      step.set_next_clock(++clock);
      step.set_read_progress(read);
    }
    return Weigh().foresight;
  };
  EXPECT_EQ(foresight_of({0, 1, 2}), 1);
  EXPECT_EQ(foresight_of({3, 3}), 0);
  rules_ = kRulesWithHashedFiles;
  EXPECT_EQ(foresight_of({5, 6}), 0);
}

TEST_F(Weighing, EachTableGetsTheMeanOfItsStepsTunings) {
  Begin(kLockstep, {"a", "b"});
  DeclareTables(3);
  pb::Step& tuned = Push("a", 3, {0, 1, 2});
  tuned.set_lr_scale(0.5);
  tuned.add_tunings()->set_lr_scale(0.25);
  pb::Tuning& named = *tuned.add_tunings();
  named.set_tables(SetOf({1}));
  named.set_momentum(0.25);
  Push("b", 1, {0, 1});
  const RoundScale scale = Weigh();
  EXPECT_EQ(scale.tables.at(TableIdOf("0")).lr, 2 * (0.75 * 0.125 + 0.25));
  EXPECT_EQ(scale.tables.at(TableIdOf("0")).momentum, std::nullopt);
  EXPECT_EQ(scale.tables.at(TableIdOf("1")).lr, 2 * (0.75 * 0.5 + 0.25));
  EXPECT_EQ(scale.tables.at(TableIdOf("1")).momentum, 0.75 * 0.25 + 0.25 * 0.75);
  EXPECT_EQ(scale.tables.at(TableIdOf("2")).lr, 0.25);
}

TEST_F(Weighing, AStepForADroppedTableDoesNotCountForTheNextOfItsNumber) {
  Begin(kLockstep, {"a", "b"});
  DeclareTables(1);
  const Version before = ledger_.version();
  Command().set_drop("0");
  Commit();
  DeclareTables(1);
  pb::Step& old = Push("a", 3, {0});
  old.set_seen_version(before);
  old.set_lr_scale(100);
  Push("b", 1, {0}).set_seen_version(ledger_.version());
  const TableScale scale = Weigh().tables.at(TableIdOf("0"));
  EXPECT_EQ(scale.examples, 1);
  EXPECT_EQ(scale.lr, 2);
}

TEST_F(Weighing, AnEmptyStepTrainsNothing) {
  Begin(kAsync, {"a"});
  DeclareTables(1);
  Step("a").set_untouched("\x03");
  const RoundScale scale = Weigh();
  EXPECT_TRUE(scale.tables.empty());
  EXPECT_EQ(scale.share, 0);
}

TEST_F(Weighing, AWeightlessStepTrainsNothing) {
  Begin(kAsync, {"a"});
  DeclareTables(1);
  Step("a").set_weightless(true);
  const RoundScale scale = Weigh();
  EXPECT_TRUE(scale.tables.empty());
  EXPECT_EQ(scale.share, 0);
}

TEST_F(Weighing, AWorkerThatEndsAloneKeepsItsPartOfTheClock) {
  LeaveAlone(3);
  Push("slow", 10, {});
  const RoundScale scale = Weigh();
  EXPECT_EQ(scale.clock_examples, 80);
  EXPECT_EQ(scale.share, 0.125);
}

TEST_F(Weighing, ALockstepRoundIsAWholeClockWhateverTheFleetWas) {
  LeaveAlone(kLockstep);
  Push("slow", 10, {});
  EXPECT_EQ(Weigh().clock_examples, 10);
}

TEST_F(Weighing, InAnOldLogAStepNamesItsFleet) {
  rules_ = kRulesWithTurns - 1;
  Begin(3, {"slow"});
  Push("slow", 10, {}).set_fleet(8);
  const RoundScale scale = Weigh();
  EXPECT_EQ(scale.clock_examples, 80);
  EXPECT_EQ(scale.share, 0.125);
}

TEST_F(Weighing, InAnOldLogALockstepRoundIsAWholeClockWhateverFleetItsStepNames) {
  rules_ = kRulesWithTurns - 1;
  Begin(kLockstep, {"a"});
  Push("a", 10, {}).set_fleet(8);
  EXPECT_EQ(Weigh().clock_examples, 10);
}

TEST_F(Weighing, AWorkerThatIdlesCountsForTheStartTimeoutAndAgainOnceItPushes) {
  Begin(kAsync, {"a", "idle"});
  const auto share_after_a_second = [&] {
    unix_millis_ += 1000;
    Push("a", 10, {}).set_fleet(2);
    return Weigh().share;
  };
  for (int second = 0; second < state().settings().start_timeout(); ++second) {
    ASSERT_EQ(share_after_a_second(), 0.5);
  }
  share_after_a_second();
  EXPECT_EQ(share_after_a_second(), 1);

  rules_ = kRulesWithLateClocks;
  EXPECT_EQ(share_after_a_second(), 0.5);
  rules_ = kRules;

  Push("idle", 10, {});
  EXPECT_EQ(Weigh().share, 0.5);
  EXPECT_EQ(share_after_a_second(), 0.5);
}

TEST_F(Weighing, WorkersWhoseStepsOutlastTheStartTimeoutAreNotIdle) {
  Begin(kAsync, {"a", "b"});
  for (int step = 0; step < 20; ++step) {
    for (int second = 0; second < 2 * state().settings().start_timeout(); ++second) {
      unix_millis_ += 1000;
      Commit();
    }
    Push(step % 2 == 0 ? "a" : "b", 10, {});
    ASSERT_EQ(Weigh().share, 0.5);
  }
}

TEST_F(Weighing, ALongRoundCountsTheClocksThatPushedToEachTable) {
  Begin(kAsync, {"a"});
  DeclareTables(2);
  for (Clock clock = 0; clock < 3; ++clock) {
    pb::Step& step = clock == 1 ? Push("a", 10, {0, 1}) : Push("a", 10, {0});
    step.set_clock(clock);
    step.set_next_clock(clock + 1);
  }
  const RoundScale scale = Weigh();
  EXPECT_EQ(scale.share, 3);
  EXPECT_TRUE(scale.caps_shares);
  EXPECT_EQ(scale.tables.at(TableIdOf("0")).clocks, 3);
  EXPECT_EQ(scale.tables.at(TableIdOf("1")).clocks, 1);

  rules_ = kRulesWithLateClocks;
  Push("a", 10, {0});
  EXPECT_FALSE(Weigh().caps_shares);
}

}  // namespace
}  // namespace paceline

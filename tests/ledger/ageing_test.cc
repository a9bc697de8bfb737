// Which steps move the clock by which rows expire.
#include "core/model/table_set.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class Ageing : public LedgerTest {
 protected:
  // Table 0 keeps its rows, and table 1 does not.
  void DeclareCounters() {
    for (const int expire_after : {0, 5}) {
      pb::TableSpec& spec = *Command().mutable_declare();
      spec.set_name(std::to_string(expire_after));
      spec.set_dim(1);
      spec.set_expire_after(expire_after);
    }
    Commit();
  }

  void Count(uint32_t table) {
    pb::Step& step = Step("a");
    step.set_weightless(true);
    AddTable(*step.mutable_tables(), table);
    Commit();
  }
};

TEST_F(Ageing, AWeightlessStepCountsOnlyIfItsTableExpires) {
  Begin(kAsync, {"a"});
  DeclareCounters();
  Advance("a", 1);
  for (int step = 0; step < 10; ++step) Count(0);
  EXPECT_EQ(ledger_.TrainingClock(), 0);
  EXPECT_EQ(state().pins().tables_changed(), ledger_.version());
  Count(1);
  EXPECT_EQ(ledger_.TrainingClock(), 1);
}

TEST_F(Ageing, BesideAnotherExpiryACounterAgesAloneAndOnceInEachClock) {
  Begin(kAsync, {"a", "trainer"});
  DeclareCounters();
  pb::TableSpec& model = *Command().mutable_declare() = state().tables(1).spec();
  model.set_name("model");
  Commit();
  const auto of_counter = [&] {
    return ledger_.TrainingClock() + state().tables(1).extra_clocks();
  };
  Advance("a", 1);
  for (int step = 0; step < 10; ++step) Count(1);
  EXPECT_EQ(ledger_.TrainingClock(), 0);
  EXPECT_EQ(ExtraClocksOf(state()), (ExtraClocks{{TableIdOf("5"), 10}}));
  for (Clock clock = 0; clock <= 20; ++clock) {
    Advance("trainer", clock + 1);
    EXPECT_EQ(of_counter(), std::max<Clock>(clock, 10));
  }
  Count(1);
  EXPECT_EQ(of_counter(), 20);
}

TEST_F(Ageing, BehindAFrontThatStandsStillTheFleetsStepsCountOnce) {
  Begin(kAsync, {"quick", "a", "b"});
  Advance("quick", 101);
  for (Clock clock = 1; clock <= 20; ++clock) {
    Advance("a", clock);
    Advance("b", clock);
    ledger_ = Ledger(state());
    EXPECT_EQ(ledger_.TrainingClock(), 100 + std::max<Clock>(clock - 8, 0));
  }
}

TEST_F(Ageing, ALaggardAddsNothingToAFrontThatMoves) {
  Begin(kAsync, {"quick", "a"});
  for (Clock clock = 4; clock <= 40; clock += 4) {
    Advance("quick", 101 + clock);
    Advance("a", clock);
  }
  EXPECT_EQ(ledger_.TrainingClock(), 140);
}

TEST_F(Ageing, EarlierRulesCountNeither) {
  rules_ = kRulesWithAgeingByAll - 1;
  Begin(kAsync, {"a", "slow"});
  DeclareCounters();
  Advance("a", 101);
  Advance("slow", 20);
  Count(1);
  EXPECT_EQ(ledger_.TrainingClock(), 100);
  EXPECT_LT(state().pins().tables_changed(), ledger_.version());
}

}  // namespace
}  // namespace paceline

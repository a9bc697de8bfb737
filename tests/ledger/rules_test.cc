// Which clocks age rows, what release 0.1.0's manifests still do, and the ledger's digest.
#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

class Rules : public LedgerTest {
 protected:
  // Returns the clock that rows age by.
  Clock Idle(const std::string& name) {
    Step(name).set_untouched("\x03");
    return Commit().scale.value().clock;
  }
  Clock Train(const std::string& name) {
    Step(name).set_examples(8);
    return Commit().scale.value().clock;
  }
};

TEST_F(Rules, IdleStepsAgeNothing) {
  Begin(kAsync, {"a"});
  EXPECT_EQ(Train("a"), 0);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Idle("a"), 0);
  EXPECT_EQ(Train("a"), 1);
}

TEST_F(Rules, AnIdleWorkerFarAheadDoesNotKeepRowsFromAgeing) {
  Begin(kAsync, {"idle", "busy"});
  for (int i = 0; i < 20; ++i) Idle("idle");
  for (int clock = 0; clock < 5; ++clock) EXPECT_EQ(Train("busy"), clock);
}

TEST_F(Rules, AClockAgesRowsOnceThoughALaterOneWasSavedFirst) {
  Begin(kAsync, {"skipper", "a", "b"});
  Step("skipper", 3);
  Commit();
  EXPECT_EQ(Train("skipper"), 1);
  for (const Clock aged : {1, 2, 3, 3, 4}) EXPECT_EQ(Train("a"), aged);
  for (int clock = 0; clock < 5; ++clock) EXPECT_EQ(Train("b"), 4);
}

TEST_F(Rules, AClockAgesRowsOnceHoweverLateItIsSaved) {
  Begin(kAsync, {"idle", "a", "b"});
  for (int i = 0; i < 200; ++i) Idle("idle");
  EXPECT_EQ(Train("idle"), 0);
  for (int pair = 1; pair <= 100; ++pair) {
    Idle("a");
    EXPECT_EQ(Train("a"), pair);
  }
  for (int pair = 1; pair <= 100; ++pair) {
    EXPECT_EQ(Train("b"), 100 + pair);
    EXPECT_EQ(Train("b"), 100 + pair);
  }
  EXPECT_THAT(state().untrained_clocks(), testing::IsEmpty());
}

TEST_F(Rules, ClocksThatAnOldLogOvertookAgeRowsOnceTheyAreSaved) {
  rules_ = kRulesWithLateClocks;
  Begin(kAsync, {"skipper", "a"});
  Step("skipper", 3);
  Commit();
  EXPECT_EQ(Train("skipper"), 1);
  rules_ = kRules;
  for (const Clock aged : {1, 2, 3, 3, 4}) EXPECT_EQ(Train("a"), aged);
}

TEST_F(Rules, InAnOldLogAnOvertakenClockAgesNoRows) {
  rules_ = kRulesWithTerms;
  Begin(kAsync, {"skipper", "a"});
  Step("skipper", 3);
  Commit();
  EXPECT_EQ(Train("skipper"), 1);
  for (const Clock aged : {1, 1, 1, 1, 2}) EXPECT_EQ(Train("a"), aged);
}

TEST_F(Rules, CommandsOnAnIdleJobAgeNothing) {
  Begin(3, {"a"});
  Train("a");
  Depart("a");
  for (int i = 0; i < 20; ++i) {
    SetMode(3 + i);
    Commit();
  }
  Join("a");
  Commit();
  ASSERT_GT(Worker("a").next_clock(), 20);
  EXPECT_EQ(Train("a"), 1);
}

TEST_F(Rules, AnOldLogAgesByEveryClockAndNewRoundsGoOnFromThere) {
  rules_ = kFirstRules;
  Begin(kAsync, {"a"});
  for (int clock = 0; clock < 5; ++clock) EXPECT_EQ(Idle("a"), clock);
  pb::LedgerState stored = state();
  stored.clear_highest_trained_clock();
  ledger_ = Ledger(stored);
  rules_ = kRules;
  EXPECT_EQ(Idle("a"), 4);
  EXPECT_EQ(Train("a"), 5);
}

TEST_F(Rules, ADifferenceAnywhereInTheStateReachesTheDigest) {
  Begin(kAsync, {"a", "b"});
  Step("b").set_cursor("right");
  Commit();
  Ledger same(state());
  pb::LedgerState damaged = state();
  damaged.mutable_workers(1)->set_cursor("wrong");
  Ledger other(damaged);
  for (int i = 0; i < 600; ++i) {
    Step("a");
    const pb::Manifest manifest = Seal();
    for (Ledger* ledger : {&ledger_, &same, &other}) ledger->Apply(manifest);
  }
  EXPECT_EQ(same.digest(), ledger_.digest());
  EXPECT_NE(other.digest(), ledger_.digest());
}

}  // namespace
}  // namespace paceline

// How many examples make a clock.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "ledger/rounds.h"

namespace paceline {
namespace {

class Fleets : public LedgerTest {
 protected:
  static constexpr int64_t kLongAfterMillis = 3'600'000;

  // The divisor of a round that holds only this step.
  double Weigh(const std::string& name, uint64_t examples = 1) {
    pb::Step& step = Step(name);
    step.set_examples(examples);
    step.set_weightless(examples == 0);
    if (gives_cursors_) step.set_cursor("here");
    step.set_workers(declared_);
    if (in_pass_) step.mutable_pass()->set_batch(1);
    return Commit().scale.value().clock_examples;
  }

  void Train(std::initializer_list<std::string> names, int steps, uint64_t examples = 1) {
    for (int step = 0; step < steps; ++step) {
      for (const std::string& name : names) Weigh(name, examples);
    }
  }

  void Connect(const std::string& name, bool default_name = false) {
    Join(name).set_default_name(default_name);
    Commit();
  }

  void Rejoin(const std::string& name) {
    Join(name).set_session(Worker(name).session());
    Commit();
  }

  void Close(std::initializer_list<std::string> names, const std::string& death = "") {
    for (const std::string& name : names) Depart(name, death);
    Commit();
  }

  void Park(const std::string& name) {
    Depart(name);
    next_.mutable_departures(0)->set_parks(true);
    Commit();
  }

  void RollBack(const pb::LedgerState& saved) {
    pb::Command::Restore& restore = *Command().mutable_restore();
    restore.set_checkpoint(1);
    restore.set_replace(true);
    restore.set_finish(true);
    *restore.mutable_begin() = saved;
    *restore.mutable_positions() = saved.workers();
    Commit();
    ASSERT_EQ(LastOutcome().error(), "");
  }

  // r0 has taken two steps, and the others five.
  void RunAndCloseFourRanks() {
    Begin(kAsync, {"r0", "r1", "r2", "r3"});
    Train({"r1", "r2", "r3"}, 5);
    Train({"r0"}, 2);
    Close({"r0", "r1", "r2", "r3"});
  }

  bool gives_cursors_ = false;
  bool in_pass_ = false;
  uint32_t declared_ = 0;
};

TEST_F(Fleets, ALateRankWeighsAsOneOfTheFleetThatItDeclares) {
  declared_ = 5;
  RunAndCloseFourRanks();
  unix_millis_ += kLongAfterMillis;
  Connect("oak", /*default_name=*/true);
  for (int step = 0; step < 10; ++step) EXPECT_EQ(Weigh("oak", 8), 5 * 8);
  EXPECT_EQ(Weigh("oak", 2), 5 * 8);  // A short last batch.
}

TEST_F(Fleets, ADeclaredSizeGivesWayToALargerFleetAndCountsInNoPass) {
  Begin(kAsync, {"a", "b", "c"});
  declared_ = 2;
  EXPECT_EQ(Weigh("a"), 3);
  declared_ = 6;
  EXPECT_EQ(Weigh("a"), 6);
  in_pass_ = true;
  EXPECT_EQ(Weigh("a"), 3);
}

TEST_F(Fleets, ANewNameBeginsAtTheFrontTurnWhoeverSeemsAlive) {
  Begin(kAsync, {"r0", "r1", "r2"});
  Train({"r0", "r1", "r2"}, 5);
  Connect("r3");
  Close({"r0", "r1", "r2"}, "killed");
  EXPECT_EQ(Weigh("r3"), 1);
}

TEST_F(Fleets, ANameThatClosedWithNoCursorIsANewcomer) {
  RunAndCloseFourRanks();
  Connect("r0");
  EXPECT_EQ(Weigh("r0"), 1);
}

TEST_F(Fleets, InAnOldLogALateRankIsKnownByItsName) {
  rules_ = kRulesWithDeclaredFleets - 1;
  RunAndCloseFourRanks();
  Connect("r10");
  for (int step = 0; step < 5; ++step) EXPECT_EQ(Weigh("r10"), 4);
  EXPECT_EQ(Weigh("r10"), 1);
}

TEST_F(Fleets, InAnOldLogAnyOtherNewcomerToAnEmptyJobIsAlone) {
  rules_ = kRulesWithDeclaredFleets - 1;
  RunAndCloseFourRanks();
  const pb::LedgerState closed = state();
  const auto weigh_newcomer = [&](const std::string& name, bool default_name = false) {
    ledger_ = Ledger(closed);
    Connect(name, default_name);
    return Weigh(name);
  };
  EXPECT_EQ(weigh_newcomer("tuner"), 1);
  EXPECT_EQ(weigh_newcomer("r4", /*default_name=*/true), 1);
  EXPECT_EQ(weigh_newcomer("r0"), 1);
  unix_millis_ += kLongAfterMillis;
  EXPECT_EQ(weigh_newcomer("r4"), 1);
}

TEST_F(Fleets, ARankWithACursorGoesOnAtItsTurnHoweverLate) {
  gives_cursors_ = true;
  RunAndCloseFourRanks();
  unix_millis_ += kLongAfterMillis;
  Connect("visitor");
  Close({"visitor"});
  Connect("r0");
  for (int step = 2; step < 5; ++step) EXPECT_EQ(Weigh("r0"), 4);
  EXPECT_EQ(Weigh("r0"), 1);
}

TEST_F(Fleets, ARankComesBackFromTheArchiveAtItsTurn) {
  gives_cursors_ = true;
  RunAndCloseFourRanks();
  const pb::WorkerRecord archived = Worker("r0");
  pb::LedgerState without = state();
  without.mutable_workers()->DeleteSubrange(0, 1);
  ledger_ = Ledger(without);
  unix_millis_ += kLongAfterMillis;
  pb::Join& join = Join("r0");
  join.set_replaces(archived.member());
  *join.mutable_recalled() = archived;
  Commit();
  EXPECT_EQ(Weigh("r0"), 4);
}

TEST_F(Fleets, AWorkerInAPassHasNothingToMakeUpFor) {
  Begin(kAsync, {"r0", "r1"});
  in_pass_ = true;
  Train({"r0", "r1"}, 10);
  Close({"r0", "r1"});
  Connect("r2");
  EXPECT_EQ(Weigh("r2"), 1);
}

TEST_F(Fleets, AllLeaveAPassAtOneTurn) {
  Begin(kAsync, {"r0", "r1"});
  in_pass_ = true;
  Train({"r0"}, 4);
  Train({"r1"}, 1);
  in_pass_ = false;
  Train({"r1"}, 10);
  Close({"r1"});
  for (int step = 0; step < 10; ++step) EXPECT_EQ(Weigh("r0"), 2);
}

TEST_F(Fleets, ShortLastBatchesChangeNoOtherStepsWeight) {
  Begin(kAsync, {"a", "b", "slow"});
  Train({"a", "b", "slow"}, 1, 64);
  Train({"a", "b"}, 2, 64);
  Train({"a", "b"}, 1, 2);
  EXPECT_EQ(Weigh("slow", 64), 3 * 64);
  EXPECT_EQ(Weigh("a", 64), 3 * 64);  // The first of the next epoch.
}

TEST_F(Fleets, AShortBatchJustAfterARestartChangesNoOtherStepsWeight) {
  Begin(kAsync, {"a", "b"});
  Train({"a", "b"}, 3, 64);
  Connect("a");
  Weigh("a", 64);
  Weigh("a", 2);
  EXPECT_EQ(Weigh("b", 64), 2 * 64);
}

TEST_F(Fleets, RanksWithBatchesOfTheirOwnSizesShareOneDivisor) {
  Begin(kAsync, {"large", "small"});
  Weigh("small", 10);
  for (int step = 0; step < 5; ++step) EXPECT_EQ(Weigh("large", 100), 110);
  Close({"large"});
  for (int step = 1; step < 5; ++step) EXPECT_EQ(Weigh("small", 10), 110);
}

TEST_F(Fleets, ALargerBatchCountsAtOnceAndASmallerOneOnceItIsUsual) {
  Begin(kAsync, {"a", "b"});
  Train({"a", "b"}, 20, 10);
  for (int step = 0; step < 20; ++step) EXPECT_EQ(Weigh("a", 80), 90);
  Train({"a"}, 15, 10);
  EXPECT_EQ(Weigh("a", 10), 20);
}

TEST_F(Fleets, ALoneWorkersBatchIsAWholeClock) {
  Begin(kAsync, {"a"});
  for (const uint64_t examples : {64, 64, 2, 64, 100}) EXPECT_EQ(Weigh("a", examples), examples);
}

TEST_F(Fleets, AWorkerWithOnlyWeightlessStepsNeverCounts) {
  Begin(kAsync, {"trainer", "logger"});
  Weigh("logger", 0);
  EXPECT_EQ(Weigh("trainer"), 1);
  Park("logger");
  EXPECT_EQ(Weigh("trainer"), 1);
  Rejoin("logger");
  EXPECT_EQ(Weigh("trainer"), 1);
  Connect("logger");
  EXPECT_EQ(Weigh("trainer"), 1);
}

TEST_F(Fleets, NeitherWeightlessStepsNorRejoinsKeepAWorkerIn) {
  Begin(kAsync, {"trainer", "logger"});
  Weigh("logger");
  for (int second = 0; second < state().settings().start_timeout() + 2; ++second) {
    unix_millis_ += 1000;
    Park("logger");
    Rejoin("logger");
    Weigh("logger", 0);
    if (second == 0) {
      EXPECT_EQ(Weigh("trainer"), 2);  // It may only have skipped a batch.
    }
  }
  EXPECT_EQ(Weigh("trainer"), 1);
}

TEST_F(Fleets, TheRecordOfAFleetThatKeepsChangingStaysSmallAndNeverUnderstatesIt) {
  Begin(kAsync, {"a", "slow"});
  for (int change = 0; change < 1000; ++change) {
    change % 2 == 0 ? Connect("visitor") : Close({"visitor"});
    Weigh("a");
  }
  EXPECT_LE(state().fleet().spans_size(), 256);
  Close({"a"});
  for (int turn = 0; turn < 1000; ++turn) {
    EXPECT_THAT(Weigh("slow"), testing::AnyOf(3, 3 - turn % 2));
  }
}

// The rule, with nothing left out to save room.
struct PlainFleet {
  // A name that the job knows keeps its turn.
  void Join(const std::string& name) {
    first_turns.try_emplace(name, most_by_turn.size());
    turns.try_emplace(name, most_by_turn.size());
  }

  // For one that has closed and left no cursor.
  void Forget(const std::string& name) {
    first_turns.erase(name);
    turns.erase(name);
  }

  size_t Take(const std::string& name, size_t present, size_t declared) {
    size_t& most = most_by_turn[turns[name]++];
    most = std::max(most, present);
    return std::max(most, declared);
  }

  void RollBackTo(const PlainFleet& saved) {
    most_by_turn = saved.most_by_turn;
    for (auto& [name, first] : first_turns) {
      const bool is_saved = saved.turns.contains(name);
      first = is_saved ? saved.first_turns.at(name) : std::min(first, most_by_turn.size());
      turns[name] = is_saved ? saved.turns.at(name) : first;
    }
  }

  std::map<std::string, size_t> first_turns;
  std::map<std::string, size_t> turns;
  std::map<size_t, size_t> most_by_turn;
};

class RandomFleets : public Fleets, public testing::WithParamInterface<unsigned> {};

TEST_P(RandomFleets, WeighEachStepAsThePlainRuleDoes) {
  std::mt19937 random(GetParam());
  gives_cursors_ = true;
  Begin(kAsync, {"r0"});
  PlainFleet plain;
  plain.Join("r0");
  ASSERT_EQ(Weigh("r0", 8), 8 * plain.Take("r0", 1, 0));
  std::pair checkpoint(state(), plain);
  std::set<std::string> present = {"r0"};
  for (int event = 0; event < 1000; ++event) {
    const std::string name = "r" + std::to_string(std::min(random() % 6, random() % 6));
    const auto choice = random() % 100;
    if (present.insert(name).second || choice < 3) {
      const pb::WorkerRecord* known = ledger_.FindWorker(name);
      if (known && known->state() == pb::WorkerRecord::LEFT && !known->has_cursor())
        plain.Forget(name);
      plain.Join(name);
      Connect(name);
    } else if (choice < 15) {
      Close({name}, choice < 9 ? "" : "killed");
      present.erase(name);
    } else if (Worker(name).state() == pb::WorkerRecord::PARKED) {
      Rejoin(name);
    } else if (choice < 20) {
      Park(name);
    } else if (choice < 23) {
      checkpoint = {state(), plain};
      ledger_ = Ledger(state());
    } else if (choice < 24) {
      RollBack(checkpoint.first);
      plain.RollBackTo(checkpoint.second);
      present.clear();
    } else {
      declared_ = random() % 3 == 0 ? random() % 9 : 0;
      ASSERT_EQ(Weigh(name, 8), 8 * plain.Take(name, present.size(), declared_))
          << "at event " << event;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomFleets, testing::Range(0U, 20U));

}  // namespace
}  // namespace paceline

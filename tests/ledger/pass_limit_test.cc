#include <random>

#include "core/protocol/ledger/pass_queue.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class PassLimit : public LedgerTest {
 protected:
  void Enter(const std::string& name, uint64_t until, uint64_t items = 1000) {
    AskForPass(name, "clicks", items).set_until(until);
    Commit();
  }

  pb::PassUse& Use(const std::string& name, uint64_t until, uint64_t used) {
    pb::PassUse& use = *Step(name).mutable_pass();
    use.set_used(used);
    use.set_want(2);
    use.set_until(until);
    use.set_want_permits(3);
    return use;
  }

  pb::PassCount Count(const std::string& name) const {
    pb::Command::JoinPass question;
    question.set_name(name);
    question.mutable_survey()->set_counts(true);
    return ledger_.TurnAway(question).value_or(pb::Outcome()).pass_count();
  }

  const pb::PassRecord& pass() const { return *ledger_.FindPass("clicks"); }
};

TEST_F(PassLimit, AWorkerWithoutAPermitGetsNoItems) {
  Begin(kAsync, {"a", "b", "c"});
  for (const char* name : {"a", "b", "c"}) Enter(name, 2);
  EXPECT_FALSE(Worker("b").share().empty());
  EXPECT_TRUE(Worker("c").share().empty());
  Use("a", 2, 1);
  Commit();
  EXPECT_TRUE(Worker("a").share().empty());
  EXPECT_EQ(CountItems(pass().unclaimed()) + CountItems(Worker("b").share()), 999);
}

TEST_F(PassLimit, ADeadWorkersPermitGoesToAnother) {
  Begin(kAsync, {"a", "b"});
  Enter("a", 1);
  Enter("b", 1);
  Depart("a", "silent");
  Commit();
  Use("b", 1, 0);
  Commit();
  EXPECT_EQ(Worker("b").permits(), 1);
  EXPECT_EQ(pass().steps(), 0);
}

TEST_F(PassLimit, AWorkerWithoutItemsKeepsNoPermit) {
  Begin(kAsync, {"a", "b"});
  Enter("a", 9, /*items=*/2);
  Enter("b", 9, /*items=*/2);
  EXPECT_EQ(Worker("b").permits(), 0);
  EXPECT_EQ(pass().permits(), 1);
}

TEST_F(PassLimit, AStepThatOnlySetsItemsAsideDoesNotCount) {
  Begin(kAsync, {"a"});
  Enter("a", 1);
  Use("a", 1, 2).set_batch_examples(8);
  Commit();
  EXPECT_EQ(pass().steps(), 0);
  EXPECT_EQ(Worker("a").permits(), 1);
}

TEST_F(PassLimit, StepsCountWithoutALimitButNotUnderOlderRules) {
  rules_ = kRulesWithPassSteps - 1;
  Begin(kAsync, {"a"});
  Enter("a", 0);
  Use("a", 0, 2);
  Commit();
  rules_ = kRules;
  Use("a", 0, 1);
  Commit();
  EXPECT_EQ(Count("clicks").steps(), 1);
  EXPECT_EQ(Count("clicks").saved(), 3);
  EXPECT_EQ(Count("another").items(), 0);
}

TEST_F(PassLimit, AFleetThatDiesAndReleasesAtRandomEndsAtTheLimit) {
  const std::vector<std::string> names = {"a", "b", "c", "d", "e"};
  Begin(kAsync, {"a", "b", "c", "d", "e"});
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  for (const uint64_t until : {3, 40, 41, 200}) {
    for (const std::string& name : names) Enter(name, until);
    for (int round = 0; round < 5000 && pass().steps() < until; ++round) {
      const std::string& name = names[random() % names.size()];
      if (random() % 10 == 0) {
        Depart(name, "silent");
        Commit();
        Join(name);
        Commit();
        Enter(name, until);
      } else {
        Use(name, until, Worker(name).share().empty() ? 0 : 1).set_release(random() % 10 == 0);
        Commit();
      }
      ASSERT_LE(pass().steps() + pass().permits(), until);
      ASSERT_EQ(Worker(name).share().empty(), Worker(name).permits() == 0);
    }
    EXPECT_EQ(pass().saved(), until);
    EXPECT_EQ(CountItems(pass().unclaimed()), 1000 - until);
  }
}

}  // namespace
}  // namespace paceline

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/protocol/coordinator/command_filter.h"
#include "core/protocol/ledger/pass_parts.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Files = std::vector<std::pair<std::string, uint64_t>>;

class GrowingPass : public LedgerTest {
 protected:
  GrowingPass() { Begin(kAsync, {"a", "b"}); }

  pb::Command::JoinPass& List(const std::string& worker, const Files& files,
                              const std::string& pass = "logs") {
    pb::Command::JoinPass& join = AskForPass(worker, pass, 0);
    for (const auto& [name, items] : files) {
      pb::Part& part = *join.mutable_listing()->add_parts();
      part.set_name(name);
      part.set_items(items);
    }
    join.set_listing_hash(HashOf(join.mutable_listing()->SerializeAsString()) | 1);
    return join;
  }

  const pb::Outcome& Offer(const std::string& worker, const Files& files) {
    List(worker, files);
    Commit();
    return LastOutcome();
  }

  // Returns what it trained, such as "monday:0".
  std::vector<std::string> Drain(const std::string& worker) {
    std::vector<std::string> trained;
    while (!Worker(worker).share().empty()) {
      const uint64_t item = Worker(worker).share(0).begin();
      for (const pb::Part& part : PartsOf(pass(), Worker(worker).share())) {
        if (item < part.first() || item >= part.first() + part.items()) continue;
        trained.push_back(fmt::format("{}:{}", part.name(), item - part.first()));
      }
      pb::PassUse& use = *Step(worker).mutable_pass();
      use.set_used(1);
      use.set_want(2);
      Commit();
    }
    return trained;
  }

  const pb::PassRecord& pass() const { return *ledger_.FindPass("logs"); }
};

TEST_F(GrowingPass, AStepSetsAsideOnlyItemsThatItUses) {
  Offer("a", {{"mon", 9}});
  pb::PassUse& use = *Step("a").mutable_pass();
  use.set_used(1);
  use.add_set_aside()->add_items()->set_end(9);
  Commit();
  EXPECT_EQ(Drain("a").size(), 8);
  EXPECT_EQ(Offer("b", {{"mon", 9}}).new_parts(), 0);
  EXPECT_THAT(Drain("b"), ElementsAre("mon:0"));
  EXPECT_EQ(pass().saved(), 9);
}

TEST_F(GrowingPass, ADeclinedShareGoesToAWorkerThatHasItemsOrStays) {
  Offer("a", {{"mon", 4}});
  Offer("b", {{"mon", 4}});
  for (const char* worker : {"a", "b"}) {
    pb::PassUse& use = *Step(worker).mutable_pass();
    use.set_release(true);
    use.set_batch(2);
    Commit();
  }
  EXPECT_THAT(Drain("a"), ElementsAre());
  EXPECT_THAT(Drain("b"), ElementsAre("mon:2", "mon:3", "mon:0", "mon:1"));
}

TEST_F(GrowingPass, NewPartsReopenItWhateverTheirOrderAndThoughOldOnesAreGone) {
  EXPECT_EQ(Offer("a", {{"tue", 2}, {"empty", 0}, {"wed", 1}}).new_parts(), 3);
  EXPECT_THAT(Drain("a"), ElementsAre("tue:0", "tue:1", "wed:0"));
  EXPECT_TRUE(pass().parts().empty());
  EXPECT_TRUE(Offer("b", {{"tue", 2}, {"empty", 0}, {"wed", 1}}).pass_finished());

  EXPECT_EQ(Offer("b", {{"mon", 1}, {"wed", 1}, {"thu", 1}}).new_parts(), 2);
  EXPECT_THAT(Drain("b"), ElementsAre("mon:0", "thu:0"));
  EXPECT_EQ(pass().saved(), 5);
}

TEST_F(GrowingPass, APartInADeadWorkersHandsKeepsItsName) {
  Offer("a", {{"mon", 2}});
  Offer("b", {{"mon", 2}, {"tue", 1}});
  Depart("a", "killed");
  Commit();
  EXPECT_THAT(Drain("b"), ElementsAre("tue:0", "mon:0", "mon:1"));
}

TEST_F(GrowingPass, APartThatChangedIsRefusedByNameEvenOnceItIsTrained) {
  Offer("a", {{"mon", 2}});
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_THAT(Offer("b", {{"new", 1}, {"mon", 3}}).error(), HasSubstr("'mon' has changed"));
    EXPECT_EQ(pass().items(), 2);
    Drain("a");
  }
  AskForPass("b", "logs", 2);
  Commit();
  EXPECT_THAT(LastOutcome().error(), HasSubstr("is over files"));
}

TEST_F(GrowingPass, AListTravelsOnlyUntilTheLedgerHasIt) {
  List("a", {{"mon", 9}}).clear_listing();
  Commit();
  EXPECT_TRUE(LastOutcome().wants_listing());

  List("a", {{"mon", 9}});
  List("b", {{"mon", 9}});
  ThinCommands(ledger_, next_);
  ASSERT_EQ(next_.commands_size(), 1);
  Commit();
  List("b", {{"mon", 9}});
  ThinCommands(ledger_, next_);
  EXPECT_FALSE(next_.commands(0).join_pass().has_listing());
  Commit();
  EXPECT_FALSE(Worker("b").share().empty());
}

TEST_F(GrowingPass, ListsStayBounded) {
  Files files;
  for (int i = 0; i < 5000; ++i) files.emplace_back(fmt::format("{:0250}", i), 1);
  for (int epoch = 0; epoch < 20; ++epoch) {
    List("a", files, std::to_string(epoch));
    Commit();
    EXPECT_LE(state().passes_size(), 4);
  }
  for (int i = 5000; i < 40000; ++i) files.emplace_back(fmt::format("{:0250}", i), 1);
  EXPECT_THAT(Offer("a", files).error(), HasSubstr("over the limit"));
  EXPECT_EQ(ledger_.FindPass("logs"), nullptr);
}

}  // namespace
}  // namespace paceline

#include <gmock/gmock.h>

#include "core/protocol/ledger/pass_queue.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class Passes : public LedgerTest {
 protected:
  void JoinPass(const std::string& name, uint64_t items, const std::string& fingerprint = "") {
    AskForPass(name, "epoch", items).set_fingerprint(fingerprint);
    Commit();
  }

  void Finish(const std::string& name) {
    Step(name).mutable_pass()->set_used(pass().items());
    Commit();
  }

  const pb::PassRecord& pass() const { return *ledger_.FindPass("epoch"); }
};

TEST_F(Passes, ADeadWorkersShareReturnsFromItsLastSavedItem) {
  Begin(3, {"a", "b"});
  JoinPass("a", 100);
  Step("a").mutable_pass()->set_used(3);
  Depart("a", "silent");
  Commit();
  EXPECT_EQ(pass().saved(), 3);
  EXPECT_EQ(CountItems(pass().unclaimed()), 97);
  JoinPass("b", 100);
  EXPECT_EQ(Worker("b").share(0).begin(), 3);
}

TEST_F(Passes, ExamplesAreCountedFromAnEstimateOfWhatWasSavedWithout) {
  Begin(3, {"a"});
  JoinPass("a", 100);
  const auto use = [&](uint64_t items) -> pb::PassUse& {
    pb::PassUse& made = *Step("a").mutable_pass();
    made.set_used(items);
    made.set_batch(4);
    return made;
  };
  use(6);
  Commit();
  EXPECT_FALSE(pass().has_examples());
  for (const uint64_t expected : {3 + 5, 3 + 5 + 5}) {
    pb::PassUse& counted = use(1);
    counted.set_examples(5);
    counted.set_batch_examples(2);
    Commit();
    EXPECT_EQ(pass().examples(), expected);
  }
}

TEST_F(Passes, ChunksShrinkAsTheQueueEmpties) {
  Begin(3, {"a", "b"});
  JoinPass("a", 44);
  JoinPass("b", 44);
  EXPECT_EQ(CountItems(Worker("a").share()), 10);
  EXPECT_EQ(CountItems(Worker("b").share()), 8);
}

TEST_F(Passes, AReleasedShareGoesBackToTheQueue) {
  Begin(3, {"a"});
  JoinPass("a", 100);
  pb::PassUse& use = *Step("a").mutable_pass();
  use.set_used(1);
  use.set_release(true);
  Commit();
  EXPECT_EQ(CountItems(Worker("a").share()), 0);
  EXPECT_EQ(CountItems(pass().unclaimed()), 99);
}

TEST_F(LedgerTest, ALateCopyOfARequestForAnEarlierPassLeavesTheShareAlone) {
  Begin(kAsync, {"w"});
  AskForPass("w", "earlier", 0);
  const pb::Manifest late = std::exchange(next_, {});
  AskForPass("w", "present", 10);
  Commit();
  next_ = late;
  Commit();
  EXPECT_EQ(Worker("w").pass(), "present");
  EXPECT_FALSE(Worker("w").share().empty());
}

TEST_F(Passes, AnotherSizeIsAnError) {
  Begin(3, {"a", "b"});
  JoinPass("a", 100);
  JoinPass("b", 99);
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("100 items, not 99"));
  EXPECT_EQ(Worker("b").pass(), "");
}

TEST_F(Passes, OtherDataIsAnErrorBeforeAndAfterTheEnd) {
  Begin(3, {"a", "b"});
  JoinPass("a", 2, "monday");
  JoinPass("b", 2, "tuesday");
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("'epoch' was begun on other data"));
  Finish("a");
  JoinPass("b", 2, "tuesday");
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("'epoch' was finished on other data"));
  JoinPass("b", 2, "monday");
  EXPECT_TRUE(LastOutcome().pass_finished() && LastOutcome().pass_verified());
}

TEST_F(Passes, WithoutAFingerprintALateWorkerLearnsWhenThePassEnded) {
  Begin(3, {"a", "b"});
  JoinPass("a", 2);
  EXPECT_FALSE(LastOutcome().pass_finished());
  unix_millis_ = 1234;
  Finish("a");
  unix_millis_ = 9999;
  Finish("a");  // An idle step.
  JoinPass("b", 2, "tuesday");
  EXPECT_TRUE(LastOutcome().pass_finished());
  EXPECT_FALSE(LastOutcome().pass_verified());
  EXPECT_EQ(LastOutcome().pass_finished_unix_millis(), 1234);
}

TEST_F(Passes, AnotherOrderIsAnError) {
  Begin(3, {"a", "b"});
  AskForPass("a", "epoch", 9).set_shuffle(0);
  JoinPass("b", 9);
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("with shuffle=0"));
}

TEST_F(Passes, ExtendingKeepsTheShareAlthoughEarlierItemsAreFree) {
  Begin(3, {"a", "b"});
  JoinPass("a", 100);
  JoinPass("b", 100);
  Depart("a");
  pb::Command::JoinPass& more = AskForPass("b", "epoch", 100);
  more.set_extend(true);
  more.set_want(15);
  Commit();
  EXPECT_EQ(Worker("b").share(0).begin(), 10);
  EXPECT_GE(CountItems(Worker("b").share()), 15);
}

TEST_F(Passes, SlowItemsKeepTheirFlagAndReturnedRangesMerge) {
  Begin(3, {"a", "b"});
  JoinPass("a", 100);
  JoinPass("b", 100);
  Depart("a", "stuck");
  next_.mutable_departures(0)->set_slow_items(2);
  Depart("b");
  Commit();
  ASSERT_EQ(pass().unclaimed_size(), 2);
  EXPECT_TRUE(pass().unclaimed(0).slow());
  EXPECT_EQ(pass().unclaimed(0).end(), 2);
  EXPECT_FALSE(pass().unclaimed(1).slow());
}

}  // namespace
}  // namespace paceline

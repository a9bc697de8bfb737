// A manifest that the ledger fails on is found, and mended, before it is sealed.
#include <gmock/gmock.h>

#include "core/protocol/coordinator/manifest_trial.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class Trials : public LedgerTest {
 protected:
  Trials() { Begin(3, {"a", "b", "c"}); }

  void MendAndCommit() {
    pb::Manifest manifest = Seal();
    const std::optional<ManifestTrial::Failure> failure = trial_.Try(manifest);
    ASSERT_TRUE(failure && RemoveCulprit(manifest, failure->culprit, failure->error));
    ASSERT_FALSE(trial_.Try(manifest));
    ledger_.Apply(manifest);
  }

  ManifestTrial trial_{ledger_};
};

TEST_F(Trials, AnAbandonedRoundLeavesNoTrace) {
  Step("a");
  EXPECT_FALSE(trial_.Try(Seal()));
  Step("a");
  pb::Manifest again = Seal();
  again.set_round(again.round() + 1);
  EXPECT_FALSE(trial_.Try(again));
}

TEST_F(Trials, ABadStepCostsOnlyItsWorker) {
  Step("a");
  Step("b").set_clock(7);
  Step("c");
  MendAndCommit();
  EXPECT_EQ(Worker("b").state(), pb::WorkerRecord::DEAD);
  EXPECT_EQ(ledger_.live().size(), 2);
  EXPECT_THAT(state().events().rbegin()->text(), testing::HasSubstr("its worker's next clock"));
}

TEST_F(Trials, ABadJoinIsLeftOut) {
  Step("a");
  Join("good");
  Join("bad").set_replaces(99);
  MendAndCommit();
  EXPECT_EQ(Worker("a").next_clock(), 1);
  EXPECT_NE(ledger_.FindWorker("good"), nullptr);
  EXPECT_EQ(ledger_.FindWorker("bad"), nullptr);
}

TEST_F(Trials, ACommandAtFaultIsRefused) {
  SetMode(5);
  pb::Manifest manifest = Seal();
  ASSERT_TRUE(RemoveCulprit(manifest, pb::Manifest(manifest), "it failed"));
  ledger_.Apply(manifest);
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("it failed"));
  EXPECT_EQ(state().schedule_size(), 1);
  EXPECT_FALSE(RemoveCulprit(manifest, pb::Manifest(manifest), "it failed again"));
}

TEST_F(Trials, ARoundThatFailsWithoutAnyEntryHasNoCulprit) {
  Step("a");
  pb::Manifest manifest = Seal();
  manifest.set_version(99);
  const std::optional<ManifestTrial::Failure> failure = trial_.Try(manifest);
  EXPECT_TRUE(failure && !RemoveCulprit(manifest, failure->culprit, failure->error));
}

}  // namespace
}  // namespace paceline

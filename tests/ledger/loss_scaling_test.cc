#include <gmock/gmock.h>

#include "core/model/table_set.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LossScaling : public LedgerTest {
 protected:
  void SetUp() override {
    Begin(kLockstep, {"a", "b", "c"});
    for (const char* name : {"model", "own"}) {
      pb::TableSpec& spec = *Command().mutable_declare();
      spec.set_name(name);
      spec.set_dim(1);
      spec.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
      spec.mutable_optimizer()->set_lr(1);
    }
    Commit();
  }

  pb::Step& Train(const std::string& name, uint32_t table) {
    pb::Step& step = Step(name);
    step.set_examples(1);
    AddTable(*step.mutable_tables(), table);
    return step;
  }

  pb::Step& Idle(const std::string& name) {
    pb::Step& step = Step(name);
    step.set_untouched("\3");
    return step;
  }

  void Scaled(const std::string& name, double scale, bool overflowed) {
    pb::LossScale& own = *(overflowed ? Idle(name) : Train(name, 0)).mutable_loss_scale();
    own.set_scale(scale);
    own.set_overflowed(overflowed);
  }

  RoundScale Weigh() { return Commit().scale.value_or(RoundScale{}); }
};

TEST_F(LossScaling, AnOverflowSkipsOnlyWhatStepsUnderAScalerTrain) {
  Scaled("a", 8, true);
  Scaled("b", 8, false);
  Train("c", 1);
  const RoundScale scale = Weigh();
  EXPECT_THAT(scale.skipped, ElementsAre(TableIdOf("model")));
  EXPECT_THAT(scale.tables, ElementsAre(testing::Key(TableIdOf("own"))));
  EXPECT_TRUE(state().loss_scale().overflowed());
}

TEST_F(LossScaling, AStepWithNoScalerIsNeverSkipped) {
  Scaled("a", 8, true);
  Scaled("b", 8, false);
  Train("c", 0);
  EXPECT_THAT(Weigh().skipped, IsEmpty());
}

TEST_F(LossScaling, AnOverflowAtAHigherScaleDoesNotLowerTheFleets) {
  Scaled("a", 1024, true);
  Scaled("b", 8, false);
  Idle("c");
  EXPECT_THAT(Weigh().skipped, ElementsAre(TableIdOf("model")));
  EXPECT_EQ(state().loss_scale().scale(), 8);
  EXPECT_FALSE(state().loss_scale().overflowed());
  EXPECT_EQ(state().highest_trained_clock(), -1);
}

TEST_F(LossScaling, TheScaleOutlastsItsWorkersAndClocksWithNone) {
  for (const double scale : {8.0, HUGE_VAL, HUGE_VAL}) {
    for (const char* name : {"a", "b", "c"}) Scaled(name, scale, std::isinf(scale));
    Commit();
  }
  for (const char* name : {"a", "b", "c"}) Depart(name, "silent");
  Commit();
  EXPECT_EQ(state().loss_scale().last_finite().scale(), 8);
}

TEST_F(LossScaling, UnderEarlierRulesTheScaleEndsWithTheLastWorkerThatHadIt) {
  rules_ = kRulesWithKeptScales - 1;
  Scaled("a", 8, false);
  Scaled("b", 8, false);
  Idle("c");
  Commit();
  Depart("a", "silent");
  Depart("b");
  next_.mutable_departures(1)->set_parks(true);
  Commit();
  EXPECT_TRUE(state().has_loss_scale());
  Join("b");
  Commit();
  EXPECT_FALSE(state().has_loss_scale());
}

}  // namespace
}  // namespace paceline

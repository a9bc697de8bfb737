// The warning that one more loss would stop the job.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OneMoreLoss : public Story {
 protected:
  std::vector<std::string> WarningsAfter(Duration wait) {
    RunFor(wait);
    const pb::Status status = job_->ActiveCoordinator().Status();
    EXPECT_EQ(status.exposed(), !status.warnings().empty());
    return {status.warnings().begin(), status.warnings().end()};
  }
};

TEST_F(OneMoreLoss, IsNamedUntilASpareHoldsTheSlot) {
  plan_.spares = 1;
  plan_.settings.set_replace_timeout(5);
  Start(2);
  EXPECT_THAT(WarningsAfter(4s), IsEmpty());
  job_->replica(1, 2).CutPower();
  EXPECT_THAT(WarningsAfter(4s),
              ElementsAre("one more loss would stop the job: shard 1 lacks s1c on s1c"));
  EXPECT_THAT(WarningsAfter(4s), IsEmpty());
}

TEST_F(OneMoreLoss, IsNamedOnlyOnceTheLastStandbyHasGone) {
  Start(2);
  const std::string active = job_->ActiveCoordinator().name();
  std::vector<std::vector<std::string>> warnings;
  for (CoordinatorProcess& coordinator : job_->coordinators()) {
    if (coordinator.name() == active) continue;
    coordinator.CutPower();
    warnings.push_back(WarningsAfter(4s));
  }
  EXPECT_THAT(warnings,
              ElementsAre(IsEmpty(), ElementsAre("one more loss would stop the job: no coordinator "
                                                 "stands by for " +
                                                 active)));
}

TEST_F(OneMoreLoss, IsNotNamedWhileAShardHasAnotherReplicaToSpare) {
  plan_.replicas = 5;
  Start(2);
  job_->replica(0, 4).CutPower();
  EXPECT_THAT(WarningsAfter(4s), IsEmpty());
}

}  // namespace
}  // namespace paceline::sim

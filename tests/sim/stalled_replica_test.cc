// A replica that beats and answers, but logs no round.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

class StalledReplica : public Story {
 protected:
  StalledReplica() {
    plan_.shards = 1;
    plan_.settings.set_replace_timeout(5);
  }

  pb::Status Status() { return job_->ActiveCoordinator().Status(); }

  void ExpectNotToCount(int slot, const std::string& why) {
    RunFor(timing::kNoticeableStall + 1s);
    EXPECT_FALSE(Status().replicas(slot).caught_up());
    EXPECT_THAT(Status().warnings(), Contains(HasSubstr(why)));
  }

  void ExpectToCount(int slot) {
    Await("it to count", [&] { return Status().replicas(slot).caught_up(); });
  }
};

TEST_F(StalledReplica, DoesNotCountWhileItsDiskHangs) {
  Start(2);
  job_->replica(0, 2).DelayNextWork(Lane::kLog, 15s);
  ExpectNotToCount(2, "its disk does not answer");
  ExpectToCount(2);
}

TEST_F(StalledReplica, DoesNotCountWhileItIsCutFromItsPeers) {
  Start(2);
  for (const size_t peer : {0, 1}) {
    job_->network().CutLink(job_->replica(0, 2), job_->replica(0, peer));
  }
  ExpectNotToCount(2, "no peer sends them");
  job_->network().MendAll();
  ExpectToCount(2);
}

TEST_F(StalledReplica, LosesItsSlotToASpare) {
  plan_.spares = 1;
  Start(2);
  job_->Primary(0).DelayNextWork(Lane::kLog, 1h);
  Await(
      "a move", [&] { return world_.counted("slot moved") == 1; }, 20s);
  job_->Primary(0).Kill();
  AwaitProgress();
  Observe();
}

TEST_F(StalledReplica, StillVotesWhenAllDisksAreThatSlow) {
  Start(2);
  for (ReplicaProcess& replica : job_->replicas()) replica.DelayNextWork(Lane::kLog, 15s);
  AwaitProgress(20s);
  EXPECT_EQ(world_.counted("round abandoned"), 0);
}

TEST_F(StalledReplica, IsNotOneThatHasNothingToLog) {
  Start(2);
  Quiesce();
  RunFor(2 * timing::kNoticeableStall);
  for (const int slot : {0, 1, 2}) EXPECT_TRUE(Status().replicas(slot).caught_up());
}

}  // namespace
}  // namespace paceline::sim

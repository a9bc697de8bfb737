// A primary that is cut from the coordinator hears of waves through a peer, as of everything else.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using RelayedPreview = Story;

TEST_F(RelayedPreview, ReachesAPrimaryThatIsCutFromTheCoordinator) {
  Start(2);
  ReplicaProcess& primary = job_->Primary(0);
  CoordinatorProcess& coordinator = job_->ActiveCoordinator();
  pb::Envelope wave;
  wave.mutable_preview()->mutable_wave()->set_number(1);
  Message message;
  pb::Relay& relay = *message.envelope.mutable_relay();
  relay.set_coordinator(coordinator.peer());
  relay.set_replica(primary.peer());
  relay.set_envelope(wave.SerializeAsString());
  job_->network().CutLink(primary, coordinator);
  job_->network().Send(coordinator, job_->Backup(0, 1).peer(), std::move(message));
  AwaitProgress();
  EXPECT_EQ(&job_->Primary(0), &primary);
}

}  // namespace
}  // namespace paceline::sim

// Replicas whose states differ, as after a fault in memory.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;

class Divergence : public Story {};

TEST_F(Divergence, WithNoMajorityToRebuildFromIsAnAlarm) {
  plan_.shards = 1;
  Start(2);
  // The oracles see the true digests.
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    CoordinatorProcess& coordinator = job_->ActiveCoordinator();
    if (&to != &coordinator || !message.envelope.has_replica_beat()) return Network::Verdict::kPass;
    Message altered = message;
    altered.envelope.mutable_replica_beat()->set_state_digest(from.peer());
    coordinator.After(0s, [&coordinator, altered, peer = from.peer()] {
      coordinator.Receive({peer, Role::kNode}, altered);
    });
    return Network::Verdict::kDrop;
  });
  const auto warnings = [&] { return job_->ActiveCoordinator().Status().warnings(); };
  RunFor(3s);
  EXPECT_THAT(warnings(), testing::Contains(HasSubstr("replicas of shard 0 differ")));
  EXPECT_EQ(std::ranges::count(ledger().events(), "divergence", &pb::Event::kind), 1);

  Deliver();
  RunFor(3s);
  EXPECT_THAT(warnings(), testing::Not(testing::Contains(HasSubstr("differ"))));
}

}  // namespace
}  // namespace paceline::sim

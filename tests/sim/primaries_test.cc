// How primaries are replaced on complaints, and go back to their own slots afterwards.
#include <vector>

#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Handovers : public Story {
 protected:
  Handovers() { plan_.shards = 3; }

  bool IsHome(uint32_t shard) { return &job_->Primary(shard) == &job_->replica(shard, shard); }

  void RestartPrimary(uint32_t shard) {
    ReplicaProcess& primary = job_->Primary(shard);
    primary.Kill();
    Await("a stand-in", [&] { return !IsHome(shard); });
    primary.Start();
  }

  // The version that records each handover so far.
  std::vector<Version> Recorded() {
    std::vector<Version> versions;
    for (const pb::Event& event : ledger().events()) {
      if (event.kind() == "handover") versions.push_back(event.version());
    }
    return versions;
  }
};

TEST_F(Handovers, ThatAreNearlyDueGoTogetherAndALateOneWaits) {
  Start(3);
  RestartPrimary(0);
  RunFor(5s);
  RestartPrimary(1);
  RunFor(5s);
  RestartPrimary(2);
  RunFor(4s);
  EXPECT_THAT(Recorded(), IsEmpty());

  Await(
      "the first handover", [&] { return !Recorded().empty(); }, 2s);
  const Version together = Recorded().front();
  EXPECT_THAT(Recorded(), ElementsAre(together, together));
  EXPECT_TRUE(IsHome(0) && IsHome(1) && !IsHome(2));
  RunFor(9s);
  EXPECT_FALSE(IsHome(2));
  Await(
      "the last handover", [&] { return IsHome(2); }, 2s);

  AwaitProgress();
  EXPECT_EQ(world_.counted("step dropped"), 0);
  Observe();
}

TEST_F(Handovers, ReachAPrimaryThatRestartedBeforeItWasMissed) {
  Start(3);
  job_->replica(0, 0).CutPower();
  job_->replica(0, 0).Start();
  Await("a stand-in", [&] { return !IsHome(0); });
  Await(
      "the handover", [&] { return IsHome(0); }, 17s);
  AwaitProgress();
}

TEST_F(Handovers, ReachAPrimaryThatWasPausedAndComeLaterIfItRelapses) {
  Start(3);
  const auto pause_and_return_after = [&](Duration wait) {
    ReplicaProcess& home = job_->replica(0, 0);
    home.Pause();
    Await("a stand-in", [&] { return !IsHome(0); });
    home.Resume();
    RunFor(wait - 1s);
    EXPECT_FALSE(IsHome(0));
    Await(
        "the handover", [&] { return IsHome(0); }, 2s);
  };
  pause_and_return_after(15s);
  pause_and_return_after(30s);
  RunFor(16s);
  pause_and_return_after(15s);
}

class Complaints : public Story {
 protected:
  void DelayReceipts(uint32_t shard, Duration delay) {
    job_->network().set_filter(
        [primary = &job_->Primary(shard)](const Process& from, const Process&, const Message& m) {
          return &from == primary && m.envelope.has_receipt() ? Network::Verdict::kHold
                                                              : Network::Verdict::kPass;
        });
    RunFor(delay);
    Deliver();
    job_->network().ReleaseHeld();
    RunFor(200ms);
  }
};

TEST_F(Complaints, SpareASlowPrimaryWhileOthersAreSlowToo) {
  Start(4);
  RunFor(2s);
  const ReplicaProcess& primary = job_->Primary(0);
  DelayReceipts(1, 480ms);
  DelayReceipts(0, 1s);
  EXPECT_EQ(&job_->Primary(0), &primary);

  RunFor(6s);
  DelayReceipts(0, 1s);
  EXPECT_NE(&job_->Primary(0), &primary);
  AwaitProgress();
}

TEST_F(Complaints, ReplaceThePrimariesOfAHostThatLeadsMostShardsAndReachesNoWorker) {
  plan_.shards = 3;
  plan_.shards_share_hosts = true;
  Start(4);
  RunFor(2s);
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    ASSERT_EQ(&job_->Primary(shard), &job_->replica(shard, shard));
    for (int i = 0; i < 4; ++i) job_->network().CutLink(job_->Primary(shard), worker(i));
  }
  RunFor(500ms);
  const uint64_t saved = worker(0).saved();
  Await(
      "steps through other primaries", [&] { return worker(0).saved() > saved + 4; }, 3s);
  EXPECT_EQ(deaths(), 0);
}

}  // namespace
}  // namespace paceline::sim

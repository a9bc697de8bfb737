// What a large fleet costs the coordinator's machine, which is mostly packets.
#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr Duration kStep = 50ms;
constexpr int kWorkers = 10;

using Verdict = Network::Verdict;

class CoordinatorLoad : public Story {
 protected:
  void StartOneHost() {
    plan_.habits = {.step_time = kStep, .catches_up = true, .trains_tower = true, .previews = true};
    plan_.habits.host_group = 1;
    Start(kWorkers);
    job_->network().set_weather({.latency = 3ms});
    job_->network().set_filter([this](const Process& from, const Process& to, const Message& it) {
      const pb::Envelope& envelope = it.envelope;
      if (envelope.has_bundle()) aggregator_ = &to;
      if (!IsSession(from.peer()) && (envelope.has_bundle() || envelope.has_view())) ++packets_;
      if (envelope.client_beat().hears_no_coordinator() && &from != aggregator_) ++searches_;
      if (envelope.directive().answer()) ++questions_;
      return loses_bundles_ && envelope.has_bundle() ? Verdict::kDrop : Verdict::kPass;
    });
    RunFor(40 * kStep);
    packets_ = searches_ = questions_ = 0;
  }

  uint64_t StepsIn(Duration time) {
    const uint64_t before = Neighbour().saved();
    RunFor(time);
    return Neighbour().saved() - before;
  }

  Worker& Neighbour() { return worker(&worker(0) == aggregator_ ? 1 : 0); }

  const Process* aggregator_ = nullptr;
  bool loses_bundles_ = false;
  uint64_t packets_ = 0;
  uint64_t searches_ = 0;
  uint64_t questions_ = 0;
};

// Alone, each worker needs one for the release and one for the commit.
TEST_F(CoordinatorLoad, AHostsWorkersShareTheirViewsPackets) {
  StartOneHost();
  const uint64_t steps = StepsIn(100 * kStep);
  EXPECT_GT(steps, 70);
  EXPECT_LT(packets_, steps * kWorkers / 2);
}

TEST_F(CoordinatorLoad, ALostBundleCostsAWorkerOneBeat) {
  StartOneHost();
  loses_bundles_ = true;
  EXPECT_GT(StepsIn(100 * kStep), 100 * kStep / (kStep + 2 * kClientBeatInterval));
  EXPECT_EQ(searches_, 0);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

// Nobody is released here, so only the version tells that the views are lost.
TEST_F(CoordinatorLoad, AWorkerHearsOfItsCommitsThoughBundlesAreLost) {
  StartOneHost();
  for (Worker& each : job_->workers()) {
    each.habits().trains_tower = false;
    each.habits().step_time = 5ms;
  }
  job_->admin().SetMode(kAsync);
  RunFor(1s);
  loses_bundles_ = true;
  RunFor(5s);
  EXPECT_EQ(searches_, 0);
  Observe();
}

TEST_F(CoordinatorLoad, BarriersThatComeTogetherShareAQuestionToTheReplicas) {
  constexpr int kBarriers = 200;
  StartOneHost();
  Quiesce();
  questions_ = 0;
  for (int i = 0; i < kBarriers; ++i) {
    job_->admin().PassBarrier();
    RunFor(200us);
  }
  Await(
      "the barriers", [&] { return job_->admin().idle(); }, 50ms);
  EXPECT_LT(questions_, kBarriers / 3);
}

}  // namespace
}  // namespace paceline::sim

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
      if (envelope.has_bundle() && IsSession(to.peer())) aggregator_ = &to;
      if (IsSession(from.peer()) && &to == &job_->ActiveCoordinator()) ++packets_in_;
      if (!IsSession(from.peer()) && (envelope.has_bundle() || envelope.has_view())) ++packets_;
      if (envelope.client_beat().hears_no_coordinator() && &from != aggregator_) ++searches_;
      if (envelope.directive().answer()) ++questions_;
      return loses_bundles_ && envelope.has_bundle() ? Verdict::kDrop : Verdict::kPass;
    });
    RunFor(40 * kStep);
    packets_ = packets_in_ = searches_ = questions_ = 0;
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
  uint64_t packets_in_ = 0;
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

class CarriedBeats : public CoordinatorLoad {
 protected:
  CarriedBeats() { plan_.crowd = kWorkers; }
};

// Alone, each worker needs one for its push, and one when that is staged.
TEST_F(CarriedBeats, OnlyTheNewsOfAPushTakesAPacketOfItsOwn) {
  StartOneHost();
  const uint64_t steps = StepsIn(100 * kStep);
  EXPECT_GT(steps, 70);
  EXPECT_LT(packets_in_, steps * kWorkers * 3 / 2);
}

TEST_F(CarriedBeats, AnIdleHostsWorkersShareTheirs) {
  StartOneHost();
  Quiesce();
  packets_in_ = searches_ = 0;
  RunFor(1s);
  EXPECT_LT(packets_in_, kWorkers * (1s / kClientBeatInterval) / 3);
  EXPECT_EQ(searches_, 0);
}

TEST_F(CarriedBeats, AFrozenAggregatorSilencesNoNeighbour) {
  StartOneHost();
  Worker& aggregator = *std::ranges::find(job_->workers(), aggregator_->peer(), &Worker::peer);
  const Worker& neighbour = Neighbour();
  aggregator.Pause();
  Await("its death", [&] { return deaths() == 1; });
  const uint64_t saved = neighbour.saved();
  Await("more steps", [&] { return neighbour.saved() > saved + 50; });
  EXPECT_EQ(deaths(), 1);
}

TEST_F(CarriedBeats, AFrozenNeighbourIsNotKeptAlive) {
  StartOneHost();
  Neighbour().Pause();
  Await("its death", [&] { return deaths() == 1; });
}

TEST_F(CarriedBeats, LostBundlesCostNoWorkerItsPlace) {
  StartOneHost();
  loses_bundles_ = true;
  EXPECT_GT(StepsIn(100 * kStep), 5);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

TEST_F(CarriedBeats, OneThatIsTooLongForAPacketGoesDirectly) {
  StartOneHost();
  Worker& neighbour = Neighbour();
  int direct = 0;
  int carried = 0;
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& it) {
    if (&from != &neighbour || it.envelope.client_beat().commands().empty()) return Verdict::kPass;
    ++(&to == aggregator_ ? carried : direct);
    return Verdict::kDrop;  // Its command would be refused.
  });
  neighbour.StopJob(std::string(size_t{128} << 10, 'p'));
  RunFor(200ms);
  EXPECT_GT(direct, 0);
  EXPECT_EQ(carried, 0);
}

class IdleObserver : public CarriedBeats {
 protected:
  void SetUp() override {
    StartOneHost();
    Observe();
    RunFor(kIdleBeforeRest);
    job_->network().set_filter([this](const Process& from, const Process& to, const Message& it) {
      if (&from == &job_->admin() && it.envelope.has_client_beat()) ++beats_;
      if (&to == &job_->admin() && it.envelope.has_view()) ++views_;
      return Verdict::kPass;
    });
  }

  int beats_ = 0;
  int views_ = 0;
};

TEST_F(IdleObserver, HearsOfNoWaveAndSeldomBeats) {
  RunFor(10s);
  EXPECT_THAT(beats_, testing::AllOf(testing::Gt(4), testing::Lt(10)));
  EXPECT_LT(views_, 10);
}

TEST_F(IdleObserver, AsksOnlyTheActiveCoordinatorWhenItWakes) {
  RunFor(kRestingSlowness * kClientBeatInterval * 3 / 4);
  beats_ = 0;
  job_->admin().PassBarrier();
  EXPECT_EQ(beats_, 1);
  Await(
      "the barrier", [&] { return job_->admin().idle(); }, 100ms);
}

TEST_F(IdleObserver, FindsACoordinatorThatTookOverMeanwhile) {
  job_->ActiveCoordinator().CutPower();
  AwaitProgress();
  job_->admin().PassBarrier();
  Await(
      "the barrier", [&] { return job_->admin().idle(); }, 2 * kCoordinatorSilenceForClient);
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

// What counts as a worker's own time, and who counts as holding the others.
#include <set>

#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class GroupThatDies : public WorkerStory, public testing::WithParamInterface<int64_t> {};

TEST_P(GroupThatDies, WithHalfOfASumReportedHoldsTheRestOnlyBriefly) {
  plan_.bound = GetParam();
  Start(4);
  plan_.habits.host_group = 1;
  for (int i = 4; i < 7; ++i) job_->StartWorker(fmt::format("w{}", i), plan_.habits);
  AwaitProgress();
  std::set<const Process*> offered;
  bool reported = false;
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    if (message.envelope.offer().parts_size() > 0 && offered.size() < 3) {
      offered.insert(&from);
      return Network::Verdict::kHold;
    }
    for (const pb::Step& step : message.envelope.client_beat().worker().ready()) {
      reported =
          reported || (&from == &worker(5) && offered.size() == 3 && step.group().size() == 3);
    }
    const bool lost = message.envelope.has_summed() && &to == &worker(6);
    return lost ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  Await("three offers", [&] { return offered.size() == 3; });
  job_->network().ReleaseHeld();
  Await("a step that waits for its group", [&] { return reported; });
  RunFor(10ms);
  for (int i = 4; i < 7; ++i) worker(i).CutPower();
  for (int i = 4; i < 7 && GetParam() == kLockstep; ++i) {
    job_->network().Disconnect(job_->ActiveCoordinator(), worker(i).peer());  // Or it would wait.
  }
  Deliver();
  job_->admin().Evict("w6");
  const Clock begun = worker(0).begun();
  Await(
      "the others to go on", [&] { return worker(0).begun() > begun + 8; }, 1500ms);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Bounds, GroupThatDies, testing::Values(kLockstep, 1));

using Patience = WorkerStory;

TEST_F(Patience, InLockstepOutlastsAPauseButNotAKill) {
  plan_.bound = kLockstep;
  Start(3);
  worker(0).Pause();
  RunFor(9s);
  worker(0).Resume();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
  worker(0).Kill();
  Await(
      "its death", [&] { return deaths() == 1; }, 700ms);
}

TEST_F(Patience, WithAPausedMemberOfAGroupCostsNoOtherItsStep) {
  plan_.bound = kLockstep;
  plan_.habits.host_group = 1;
  Start(3);
  for (int turn = 0; turn < 12; ++turn) {
    RunFor(2s + turn * 7ms);
    worker(turn % 3).Pause();
    RunFor(12s);
    worker(turn % 3).Resume();
    AwaitProgress();
    ASSERT_EQ(deaths(), turn + 1) << Events();
  }
}

TEST_F(Patience, UnderABoundHoldsTheOthersForAboutASecond) {
  plan_.bound = 1;
  plan_.habits.catches_up = false;
  Start(3);
  worker(0).Pause();
  const Clock begun = worker(0).begun();
  Await(
      "the others to go on", [&] { return worker(1).begun() > begun + 3; }, 1300ms);
}

TEST_F(Patience, UnderABoundBearsShortStallsUnlessTheWorkerWasJustGivenUp) {
  plan_.habits.redoes = true;
  Start(3);
  const auto deaths_after_a_pause = [&](Duration time) {
    RunFor(2s);
    worker(0).Pause();
    RunFor(time);
    worker(0).Resume();
    AwaitProgress();
    return deaths();
  };
  for (int stall = 0; stall < 5; ++stall) EXPECT_EQ(deaths_after_a_pause(800ms), 0);
  EXPECT_EQ(deaths_after_a_pause(1200ms), 1);
  RunFor(61s);
  EXPECT_EQ(deaths_after_a_pause(800ms), 1);
  EXPECT_EQ(deaths_after_a_pause(1200ms), 2);
  EXPECT_EQ(deaths_after_a_pause(800ms), 3);
}

TEST_F(Patience, DoesNotTakeAStallThatItBoreForTheWorkersPace) {
  plan_.pass_items = 1'000'000;
  Start(4);
  SlowDown(50ms);
  worker(0).StallFor(800ms);
  RunFor(400ms);
  worker(0).HangFrom(worker(0).begun() + 1);
  const uint64_t saved = worker(0).saved();
  Await("its long step", [&] { return worker(0).saved() > saved; });
  EXPECT_EQ(deaths(), 0) << Events();
  Await(
      "its death", [&] { return deaths() == 1; }, 1300ms);
}

TEST_F(Patience, InAPassWithoutCatchUpIsAllOfTheStuckTimeout) {
  plan_.pass_items = 1'000'000;
  plan_.habits.catches_up = false;
  Start(3);
  worker(0).StallFor(9s);
  RunFor(10s);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(Patience, InLockstepOutlastsAChangeOfCoordinator) {
  plan_.bound = kLockstep;
  Start(2);
  worker(0).Pause();
  RunFor(500ms);
  job_->ActiveCoordinator().Kill();
  RunFor(9s);
  EXPECT_EQ(deaths(), 0) << Events();
  Await(
      "its death", [&] { return deaths() == 1; }, 4s);
}

class OwnTime : public WorkerStory {
 protected:
  OwnTime() { plan_.habits.redoes = true; }
};

TEST_F(OwnTime, IsNotTimeInAReadThatNoReplicaAnswers) {
  plan_.bound = kAsync;
  plan_.settings.set_window(1);
  Start(3);
  Lose(pb::Envelope::kReadReply, nullptr, &worker(0));
  RunFor(3s);
  worker(0).StallFor(300ms);
  Deliver();
  Await("its step", [&] { return worker(0).computing(); });
  RunFor(100ms);
  job_->admin().SetMode(1);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

// Its last beat said that it computes, and the next ones, which say that it reads, are late.
TEST_F(OwnTime, IsNotTimeThatNoBeatVouchesFor) {
  plan_.settings.set_silent_timeout(2);
  plan_.habits.wait_percent = 100;
  Start(3);
  Await("a push", [&] { return !worker(0).computing(); });
  job_->network().set_filter([&, last_passed = false](const Process& from, const Process& to,
                                                      const Message& message) mutable {
    if (&to == &worker(0) && message.envelope.has_read_reply()) return Network::Verdict::kHold;
    if (&from != &worker(0) || !message.envelope.has_client_beat()) return Network::Verdict::kPass;
    if (last_passed) return Network::Verdict::kHold;
    const pb::ClientBeat& beat = message.envelope.client_beat();
    last_passed = beat.worker().activity() == pb::WorkerBeat::IN_STEP && !beat.reading() &&
                  !beat.transferring() && !beat.worker().staging();
    return Network::Verdict::kPass;
  });
  RunFor(1800ms);
  Deliver();
  job_->network().ReleaseHeld();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, CostsNoStepThatWouldBeLostUntilOthersHaveWaited) {
  plan_.bound = kAsync;
  plan_.habits.redoes = false;
  Start(3);
  worker(0).StallFor(5s);
  RunFor(4s);
  job_->admin().SetMode(1);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, IsNotAPauseThatAllRanksTook) {
  plan_.bound = kLockstep;
  plan_.habits.step_time = 200ms;
  Start(2);
  worker(0).PauseFor(15s, 20);
  worker(1).PauseFor(10ms, 20);
  RunFor(20s);
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, ASilenceOnFullLinksGetsTheGraceWhateverTheLastBeatSaid) {
  SetImpatientLockstep();
  plan_.habits.read_percent = 0;
  Start(3);
  job_->network().set_weather({.latency = 30ms});
  RunFor(3s);
  Await("a step", [&] { return worker(0).computing() && worker(0).pending() == 0; });
  Lose(pb::Envelope::kClientBeat, &worker(0));
  RunFor(620ms);
  Deliver();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, AnUploadOnFullLinksMayCostThreeBeatsRunning) {
  SetImpatientLockstep();
  plan_.habits.read_percent = 0;
  Start(3);
  job_->network().set_weather({.latency = 30ms});
  RunFor(3s);
  bool uploads = false;
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    if (&from != &worker(0)) return Network::Verdict::kPass;
    if (uploads || message.envelope.has_stage()) return Network::Verdict::kDrop;
    const pb::ClientBeat& beat = message.envelope.client_beat();
    uploads = beat.transferring() && beat.worker().staging();
    return Network::Verdict::kPass;
  });
  Await("an upload", [&] { return uploads; });
  RunFor(1400ms);
  Deliver();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, OfALongFirstStepDoesNotCountAgainstItsUpload) {
  plan_.bound = kLockstep;
  Start(1);
  Worker& compiling = job_->StartWorker("compiling", plan_.habits);
  compiling.StallFor(20s);
  RunFor(19s);
  Lose(pb::Envelope::kStage, &compiling);
  Await("its push", [&] { return compiling.pending() > 0; });
  RunFor(300ms);
  Deliver();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

// Its handshakes wait behind a whole fleet's.
TEST_F(OwnTime, IsNotTimeInWhichSwampedServersHaveYetToTakeItsConnections) {
  Start(3);
  const Worker& late = job_->StartWorker("late", plan_.habits);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const bool waits = message.envelope.has_read_request() || message.envelope.has_stage();
    return &from == &late && waits ? Network::Verdict::kHold : Network::Verdict::kPass;
  });
  const uint64_t saved = worker(0).saved();
  RunFor(6s);
  EXPECT_GT(worker(0).saved() - saved, 100);
  EXPECT_THAT(late.session().WaitingFor(), testing::HasSubstr("has yet to answer this worker"));
  Deliver();
  job_->network().ReleaseHeld();
  AwaitProgress();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, APrimaryThatIsDeafToANewWorkerIsReplacedAndHoldsNobodyMeanwhile) {
  plan_.bound = kLockstep;
  Start(30);
  const Worker& late = job_->StartWorker("late", plan_.habits);
  job_->network().Cut(late, job_->Primary(0));
  const uint64_t saved = worker(0).saved();
  RunFor(2s);
  EXPECT_GT(worker(0).saved() - saved, 20);
  Await(
      "its first step", [&] { return late.saved() > 0; }, 3s);
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(OwnTime, ALoneWorkersLostViewsOnFullLinksCostNoTakeover) {
  Start(1);
  job_->network().set_weather({.latency = 30ms});
  RunFor(5s);
  Lose(pb::Envelope::kView, &job_->ActiveCoordinator(), &worker(0));
  RunFor(1400ms);  // Three retransmissions.
  Deliver();
  AwaitProgress();
  EXPECT_EQ(world_.counted("coordinator changed"), 0);
}

}  // namespace
}  // namespace paceline::sim

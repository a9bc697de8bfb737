// The failures that appear only in a large fleet.
#include <algorithm>
#include <set>
#include <tuple>

#include "sim/story.h"

namespace paceline::sim {
namespace {

class Fleet : public Story {
 protected:
  Fleet() { plan_.habits = {.step_time = 333ms, .catches_up = true, .read_percent = 25}; }

  size_t PushesInFlight() {
    size_t pushes = 0;
    for (const Worker& worker : job_->workers()) pushes += worker.pending();
    return pushes;
  }
};

TEST_F(Fleet, GoesOnWithoutAPausedWorkerWhichRejoinsByItself) {
  Start(800);
  worker(17).Pause();
  const Clock paused_at = worker(17).begun();
  Await(
      "the fleet to pass the bound", [&] { return worker(0).begun() > paused_at + 5; }, 3s);
  worker(17).Resume();
  AwaitProgress();
  EXPECT_EQ(deaths(), 1);
  EXPECT_GT(worker(17).begun(), paused_at + 4);
  Observe();
}

TEST_F(Fleet, BlamesNobodyForAStallThatMostWorkersShare) {
  SetImpatientLockstep();
  Start(100);
  for (int i = 10; i < 100; ++i) worker(i).Pause();
  RunFor(1s);
  for (int i = 10; i < 100; ++i) {
    worker(i).Resume();
    RunFor(10ms);
  }
  AwaitProgress();
  EXPECT_EQ(deaths(), 0);

  RunFor(8s);
  worker(17).Pause();
  Await(
      "a lone silence to count as before", [&] { return deaths() == 1; }, 800ms);
}

TEST_F(Fleet, GoesOnIfMostWorkersStaySilent) {
  Start(100);
  for (int i = 10; i < 100; ++i) worker(i).Pause();
  Await(
      "their deaths", [&] { return deaths() == 90; }, 6s);
  const Clock begun = worker(0).begun();
  Await("the rest to go on", [&] { return worker(0).begun() > begun + 5; });
}

TEST_F(Fleet, MakesNoAllowanceForWorkersThatHangUpTogether) {
  plan_.bound = kLockstep;
  Start(100);
  for (int i = 10; i < 100; ++i) worker(i).Kill();
  Await(
      "their deaths", [&] { return deaths() == 90; }, 1500ms);
}

TEST_F(Fleet, SendsNothingTwiceThroughAStallOfAllPrimaries) {
  plan_.shards = 16;
  plan_.habits.read_percent = 100;
  Start(50);
  RunFor(5s);
  int repeats = 0;
  std::set<const Process*> primaries;
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) primaries.insert(&job_->Primary(shard));
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    const bool reads = message.envelope.has_read_request();
    if (!reads && !message.envelope.has_stage()) return Network::Verdict::kPass;
    repeats += (reads ? !primaries.contains(&to) : message.payload.empty()) ? 1 : 0;
    return Network::Verdict::kHold;
  });
  RunFor(400ms);
  Deliver();
  job_->network().ReleaseHeld();
  AwaitProgress();
  EXPECT_EQ(repeats, 0);
}

TEST_F(Fleet, ReadsElsewhereIfOneReplicaIsSlow) {
  plan_.shards = 16;
  plan_.habits.read_percent = 100;
  Start(50);
  RunFor(5s);
  Lose(pb::Envelope::kReadRequest, nullptr, &job_->Primary(3));
  const Clock begun = worker(0).begun();
  Await(
      "three steps", [&] { return worker(0).begun() > begun + 3; }, 2500ms);
}

TEST_F(Fleet, GoesOnWithoutAWorkerThatHeartbeatsButHangs) {
  plan_.habits.catches_up = false;  // Such a loop gets all of `stuck_timeout`.
  Start(100);
  worker(17).HangFrom(5);
  RunFor(10s);
  EXPECT_EQ(deaths(), 0);
  Await(
      "the fleet to pass the bound", [&] { return worker(0).begun() > 9; }, 5s);
  LetWorkersGoOn();
  AwaitProgress();
  EXPECT_EQ(deaths(), 1);
  EXPECT_EQ(worker(17).dropped(), 1);
  Observe();
}

TEST_F(Fleet, SavesEachOfThousandsOfPushesOnceThroughAFailover) {
  plan_.bound = kAsync;
  plan_.habits.step_time = 50ms;
  Start(700);
  ReplicaProcess& primary = job_->Primary(0);
  Lose(pb::Envelope::kRounds, &primary);
  RunFor(300ms);
  ASSERT_EQ(&job_->Primary(0), &primary);
  ASSERT_GE(PushesInFlight(), 2000);
  primary.Kill();
  AwaitProgress();
  EXPECT_GT(world_.counted("round abandoned"), 0);
  EXPECT_EQ(world_.counted("step dropped"), 0);
  Observe();
}

class FleetOfSize : public Fleet, public testing::WithParamInterface<int> {
 protected:
  FleetOfSize() { plan_.habits = {.step_time = 1s, .read_percent = 0, .sparse_percent = 100}; }
};

TEST_P(FleetOfSize, BeatsNoMoreOftenThanAThousandWorkers) {
  Start(GetParam());
  Quiesce();
  RunFor(2s);
  int beats = 0;
  job_->network().set_filter([&](const Process&, const Process&, const Message& message) {
    beats += message.envelope.has_client_beat() ? 1 : 0;
    return Network::Verdict::kPass;
  });
  RunFor(2s);
  Deliver();
  // A thousand beat at their first tick after 90 ms.
  EXPECT_LE(beats, 1000 * 2s / 90ms);
  EXPECT_GE(beats, 1000 * 2s / 150ms);
  EXPECT_EQ(deaths(), 0);
}

TEST_P(FleetOfSize, WaitsForASilentWorkerInProportion) {
  const Duration patience = GetParam() * 500us;
  SetImpatientLockstep();
  Start(GetParam());
  worker(17).HangFrom(0);
  RunFor(3s);
  worker(17).Pause();
  // Its last beat was up to a quarter of that ago.
  RunFor(patience * 3 / 4);
  EXPECT_EQ(deaths(), 0);
  Await(
      "its death", [&] { return deaths() == 1; }, patience / 2);
  AwaitProgress();
  EXPECT_EQ(deaths(), 1);
}

INSTANTIATE_TEST_SUITE_P(Workers, FleetOfSize, testing::Values(1000, 3000));

enum class Victim : uint8_t { kNobody, kCoordinator, kPrimary };

class SpreadFleet : public Fleet,
                    public testing::WithParamInterface<std::tuple<int64_t, Victim>> {};

TEST_P(SpreadFleet, SwitchesAtOneBoundary) {
  const auto [bound, victim] = GetParam();
  plan_.bound = kAsync;
  plan_.habits.step_time = 50ms;
  Start(200);
  for (int i = 0; i < 30; ++i) {
    worker(i).habits().catches_up = i % 2 == 0;
    worker(i).HangFrom(5 + i);
  }
  Await("a spread of 30 clocks", [&] { return worker(199).begun() >= 35; });
  ASSERT_GE(worker(199).begun() - worker(0).begun(), 30);

  job_->admin().SetMode(bound);
  Await("the change to commit", [&] { return ledger().schedule_size() == 2; });
  if (victim == Victim::kCoordinator) job_->ActiveCoordinator().Kill();
  if (victim == Victim::kPrimary) job_->Primary(1).Kill();
  const Clock boundary = ledger().schedule(1).from_clock();
  RunFor(1s);
  EXPECT_EQ(std::ranges::max_element(job_->workers(), {}, &Worker::begun)->begun(), boundary - 1);

  LetWorkersGoOn();
  Await("everyone to cross the boundary", [&] { return ledger().minimum() > boundary + 2; });
  EXPECT_EQ(deaths(), 0);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(To, SpreadFleet,
                         testing::Combine(testing::Values(kLockstep, 2),
                                          testing::Values(Victim::kNobody, Victim::kCoordinator,
                                                          Victim::kPrimary)));

}  // namespace
}  // namespace paceline::sim

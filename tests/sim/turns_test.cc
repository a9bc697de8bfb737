// Flow control: every slice and answer here is large enough to wait for a turn.
#include <algorithm>
#include <map>

#include "core/protocol/timing/staging.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr size_t kSliceBytes = 330;  // Of a whole step, on one shard.

class Turns : public Story {
 protected:
  Turns() {
    plan_.turn_free_bytes = 0;
    plan_.habits.step_time = 10ms;
  }

  uint64_t Saved() {
    uint64_t saved = 0;
    for (const Worker& worker : job_->workers()) saved += worker.saved();
    return saved;
  }

  // Runs for so long, and returns the most that any replica kept at one time.
  uint64_t MostStagedDuring(Duration duration) {
    uint64_t most = 0;
    const Duration end = world_.now() + duration;
    const auto watch = [&] {
      for (const ReplicaProcess& replica : job_->replicas()) {
        most = std::max(most, replica.Report().totals().staged_bytes());
      }
      return world_.now() >= end;
    };
    Await("the end", watch, 2 * duration);
    return most;
  }

  void ExpectNobodyBlamed() {
    EXPECT_EQ(deaths(), 0);
    EXPECT_EQ(world_.counted("primary changed"), 0);
    EXPECT_EQ(world_.counted("image piece sent"), 0);
  }
};

TEST_F(Turns, AFullLinkCarriesAFewSlicesAtATimeAndBlamesNobody) {
  plan_.shards = 1;
  plan_.habits.read_percent = 0;
  Start(32);
  job_->network().set_bandwidth({.bytes_per_second = 10 * kSliceBytes});
  RunFor(15s);
  std::map<Peer, Duration> sent;
  Duration slowest{};
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    if (message.envelope.has_stage() && !message.payload.empty()) sent[from.peer()] = world_.now();
    const pb::Receipt& receipt = message.envelope.receipt();
    if (receipt.source() != 0 && receipt.result() == pb::Receipt::STAGED) {
      if (const auto slice = sent.extract(to.peer())) {
        slowest = std::max(slowest, world_.now() - slice.mapped());
      }
    }
    return Network::Verdict::kPass;
  });
  const uint64_t before = Saved();
  RunFor(30s);
  Deliver();
  EXPECT_LT(slowest, 1s);  // With all workers sending at once, each would take over 3 s.
  EXPECT_GT(Saved() - before, 150);
  ExpectNobodyBlamed();
}

TEST_F(Turns, AnUploadSaysNothingOfItsPrimarysSpeed) {
  Start(1);
  Quiesce();
  const auto intake = [&] {
    const pb::ReplicaBeat beat = job_->Primary(0).Report();
    return std::ranges::find(beat.meters(), pb::Meter::TAKE_IN, &pb::Meter::task)->micros();
  };
  const uint64_t of_steps = intake();
  ASSERT_GT(of_steps, 0);
  job_->admin().DeclareTable();
  Await("the table", [&] { return job_->admin().idle(); });
  EXPECT_EQ(intake(), of_steps);
}

TEST_F(Turns, AnUploadsFirstSliceIsKeptHoweverLongItsLastTakes) {
  plan_.shards = 2;
  plan_.habits.step_time = 1s;
  Start(1);
  const Peer first = job_->Primary(0).peer();
  int sent_to_first = 0;
  bool is_slow = true;
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    const bool is_slice = from.peer() == job_->admin().peer() && message.envelope.has_stage() &&
                          !message.payload.empty();
    if (is_slice && to.peer() == first) ++sent_to_first;
    return is_slice && is_slow && to.peer() != first ? Network::Verdict::kDrop
                                                     : Network::Verdict::kPass;
  });
  job_->admin().DeclareTable();
  RunFor(timing::kUploadLifetime + 10s);
  ASSERT_FALSE(job_->admin().idle());
  is_slow = false;
  Await("the table", [&] { return job_->admin().idle(); });
  Deliver();
  EXPECT_EQ(sent_to_first, 1);
  Observe();
}

TEST_F(Turns, StagedSlicesStayWithinMemory) {
  plan_.shards = 1;
  plan_.limits.staging_bytes = 3 * kSliceBytes;
  Start(16);
  EXPECT_LE(MostStagedDuring(3s), plan_.limits.staging_bytes);
  AwaitProgress();
  ExpectNobodyBlamed();
}

TEST_F(Turns, SoDoSlicesThatComeUnasked) {
  plan_.shards = 1;
  plan_.turn_free_bytes = 2 * kSliceBytes;
  plan_.limits.staging_bytes = 3 * kSliceBytes;
  Start(16);
  EXPECT_LE(MostStagedDuring(3s), plan_.limits.staging_bytes);
  AwaitProgress();
}

TEST_F(Turns, ALockstepClockMayBeLargerThanMemory) {
  plan_.bound = kLockstep;
  plan_.limits.staging_bytes = 2 * kSliceBytes;
  Start(16);
  EXPECT_LE(MostStagedDuring(3s), plan_.limits.staging_bytes);
  Lose(pb::Envelope::kSeal);
  RunFor(300ms);
  job_->Primary(0).Kill();
  Deliver();
  AwaitProgress();
  Observe();
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Turns, ARoundOnAFullLinkMayBeLargerThanMemory) {
  plan_.shards = 1;
  plan_.bound = kAsync;
  plan_.limits.staging_bytes = 1;
  plan_.habits.read_percent = 0;
  Start(8);
  job_->network().set_bandwidth(job_->Backup(0, 1), {.bytes_per_second = kSliceBytes});
  job_->network().set_bandwidth(job_->Backup(0, 2), {.bytes_per_second = kSliceBytes});
  RunFor(5s);
  const uint64_t saved = Saved();
  const Version before = version();
  RunFor(20s);
  EXPECT_GT(Saved() - saved, 4 * (version() - before));
  job_->Primary(0).Kill();
  job_->network().set_bandwidth(job_->Backup(0, 1), {});
  job_->network().set_bandwidth(job_->Backup(0, 2), {});
  AwaitProgress();
  Observe();
}

// Each primary has room for one slice, and workers start at different shards.
TEST_F(Turns, PrimariesThatHoldPartsOfDifferentStepsDoNotDeadlock) {
  plan_.shards = 3;
  plan_.limits.staging_bytes = 1;
  Start(6);
  for (int second = 0; second < 10; ++second) {
    const uint64_t before = Saved();
    RunFor(1s);
    EXPECT_GT(Saved(), before);
  }
  EXPECT_EQ(world_.counted("round abandoned"), 0);
  ExpectNobodyBlamed();
}

TEST_F(Turns, AWorkerThatIsCutFromOnePrimaryDoesNotKeepTheOthersMemory) {
  plan_.shards = 3;
  plan_.bound = kAsync;
  plan_.limits.staging_bytes = 1;
  Start(6);
  for (size_t slot = 0; slot < 3; ++slot)
    job_->network().CutLink(worker(0), job_->replica(1, slot));
  worker(0).habits().read_percent = 0;
  RunFor(5s);
  for (int second = 0; second < 10; ++second) {
    const uint64_t before = Saved();
    RunFor(1s);
    EXPECT_GT(Saved(), before);
  }
}

TEST_F(Turns, AWorkerThatStopsSendingLosesItsTurnAndNotTheLink) {
  plan_.shards = 1;
  plan_.bound = kAsync;
  plan_.limits.servers_on_host = 12;  // Two turns.
  plan_.habits.read_percent = 0;
  Start(3);
  job_->network().set_bandwidth({.bytes_per_second = 5 * kSliceBytes});
  RunFor(10s);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const bool stops =
        &from != &worker(2) && message.envelope.has_stage() && !message.payload.empty();
    return stops ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  RunFor(1s);
  worker(0).Pause();
  worker(1).Pause();
  const uint64_t before = worker(2).saved();
  RunFor(2s);
  Deliver();
  EXPECT_GE(worker(2).saved(), before + 2);
}

}  // namespace
}  // namespace paceline::sim

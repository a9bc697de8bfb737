// Every replica's memory is full, and stays so.
#include "core/protocol/timing/staging.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

using Verdict = Network::Verdict;

class FullMemory : public Story {
 protected:
  FullMemory() {
    plan_.turn_free_bytes = 0;
    plan_.limits.answer_piece_bytes = 16;
    plan_.habits.step_time = 10ms;
  }

  void StartFull(int workers) {
    Start(workers);
    for (ReplicaProcess& replica : job_->replicas()) replica.set_memory_is_full(true);
  }

  void ExpectSteadyProgress() {
    for (int i = 0; i < 10; ++i) AwaitProgress();
    Observe();
    EXPECT_EQ(deaths(), 0);
  }
};

// The oracle requires each shard's answer to be of one version.
TEST_F(FullMemory, AnswersComeInPiecesOfOneVersionWhileRoundsGoOn) {
  plan_.bound = kAsync;
  StartFull(4);
  for (ReplicaProcess& replica : job_->replicas()) replica.set_slowness(Lane::kRead, 20ms);
  ExpectSteadyProgress();
  EXPECT_GT(world_.counted("piece of an answer sent"), 0);
}

TEST_F(FullMemory, LockstepGoesOnBesideSnapshots) {
  plan_.bound = kLockstep;
  plan_.limits.min_log_bytes = 1;
  StartFull(4);
  ExpectSteadyProgress();
  EXPECT_GT(world_.counted("snapshot written"), 0);
}

TEST_F(FullMemory, AReaderThatStopsHoldsTheTablesOnlyUntilItsTurnEnds) {
  plan_.bound = kAsync;
  plan_.shards = 1;
  plan_.replicas = 1;
  StartFull(2);
  bool is_reading = false;
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    is_reading = is_reading || (&to == &worker(0) && message.envelope.read_reply().pieces() > 0);
    return Verdict::kPass;
  });
  Await("a first piece", [&] { return is_reading; });
  job_->network().set_bandwidth(worker(0), {.bytes_per_second = 1});
  worker(0).Pause();
  const uint64_t saved = worker(1).saved();
  Await(
      "the other's steps", [&] { return worker(1).saved() > saved + 10; }, 3 * timing::kTurnExpiry);
  Deliver();
  Observe();
}

// The shard's only replica holds its tables for w0's answer, while a round waits.
class Standstill : public FullMemory {
 protected:
  void HoldARound(int workers, Duration time) {
    plan_.bound = kAsync;
    plan_.shards = 1;
    plan_.replicas = 1;
    plan_.settings.set_stuck_timeout(1);
    StartFull(workers);
    job_->network().set_filter([this](const Process&, const Process& to, const Message& message) {
      const pb::ReadReply& reply = message.envelope.read_reply();
      is_reading_ = &to == &worker(0) ? reply.piece() + 2 < reply.pieces() : is_reading_;
      is_refused_ = is_refused_ || reply.too_slow();
      return reply.too_slow() ? Verdict::kDrop : Verdict::kPass;
    });
    Await("a first piece", [&] { return is_reading_; });
    job_->Primary(0).DelayNextWork(Lane::kRead, time);
    job_->admin().PassBarrier();
    RunFor(300ms);
  }

  bool is_reading_ = false;
  bool is_refused_ = false;
};

TEST_F(Standstill, EndsOnceItHasHeldUpAnotherWorkerForStuckTimeout) {
  HoldARound(2, 2s);
  EXPECT_FALSE(is_refused_);
  Await("the refusal", [&] { return is_refused_; });
}

TEST_F(Standstill, DoesNotFailTheOnlyWorkerForAnObserversSake) {
  HoldARound(1, 2s);
  AwaitProgress();
  EXPECT_FALSE(is_refused_);
}

TEST_F(Standstill, DoesNotChargeTheReaderWithAPauseOfTheReplica) {
  HoldARound(2, 5500ms);
  ReplicaProcess& replica = job_->Primary(0);
  replica.Pause();
  RunFor(5s);
  replica.Resume();
  AwaitProgress();
  EXPECT_FALSE(is_refused_);
}

TEST_F(FullMemory, APrimaryStagesOneSliceBesideThoseThatHaveAGrant) {
  constexpr size_t kSliceBytes = 330;
  plan_.limits.staging_bytes = 8 * kSliceBytes;  // A quarter is for grants.
  plan_.bound = kAsync;
  plan_.habits.read_percent = 0;
  StartFull(8);
  RunFor(1s);
  const Duration end = world_.now() + 1s;
  Await("the end", [&] {
    Require(job_->Primary(0).Report().totals().staged_bytes() <= 3 * kSliceBytes,
            "too much is staged");
    return world_.now() >= end;
  });
  ExpectSteadyProgress();
}

TEST_F(FullMemory, NoRoundsAreKeptSoAPeerCatchesUpFromTheLog) {
  StartFull(2);
  ReplicaProcess& backup = job_->Backup(0, 1);
  backup.Kill();
  RunFor(1s);
  const uint64_t before = world_.counted("rounds read from the log");
  backup.Start();
  Await("it to catch up", [&] { return backup.Report().caught_up(); });
  EXPECT_GT(world_.counted("rounds read from the log"), before);
  EXPECT_EQ(world_.counted("image piece sent"), 0);
}

// The backups skip rounds while they write their snapshots, and the primary has room.
class FullBackups : public Story {
 protected:
  void StartWithLongSnapshots() {
    plan_.limits.min_log_bytes = 1;
    Start(2);
    for (const size_t offset : {1, 2}) {
      job_->Backup(0, offset).set_memory_is_full(true);
      job_->Backup(0, offset).set_slowness(Lane::kSnapshot, 3s);
    }
  }

  void AwaitHeldUpRound() {
    Version seen = version();
    Duration since = world_.now();
    Await(
        "a round that the backups hold up",
        [&] {
          if (version() != seen) since = world_.now();
          seen = version();
          return world_.now() - since > 300ms;
        },
        60s);
  }
};

TEST_F(FullBackups, CostTheirPrimaryNothing) {
  StartWithLongSnapshots();
  for (int i = 0; i < 10; ++i) {
    AwaitHeldUpRound();
    AwaitProgress(30s);
  }
  EXPECT_EQ(world_.counted("primary changed"), 0);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

TEST_F(FullBackups, DoNotExcuseAPrimaryThatCannotSendASkippedRoundAgain) {
  StartWithLongSnapshots();
  AwaitHeldUpRound();
  Lose(Kind::kRounds, &job_->Primary(0));
  AwaitProgress(30s);
  EXPECT_GT(world_.counted("primary changed"), 0);
}

}  // namespace
}  // namespace paceline::sim

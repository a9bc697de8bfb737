// Taking a running job back to a checkpoint, and dropping its tables.
#include "sim/story.h"

namespace paceline::sim {
namespace {

// The oracles compare each value, cursor and item of a pass with the checkpoint's.
class Rollback : public Story {
 protected:
  const SavedJob& SaveAndGoOn() {
    const size_t before = job_->checkpoints().size();
    job_->TakeCheckpoint();
    Await("a checkpoint", [&] { return job_->checkpoints().size() > before; });
    RunFor(1s);
    return job_->checkpoints().back();
  }

  void RollBackTo(const SavedJob& saved) {
    const Version before = version();
    const Restorer& restorer = job_->StartRestorer(saved);
    Await("the rollback", [&] { return !restorer.running(); });
    EXPECT_GT(ledger().rolled_back_at(), before);
    EXPECT_FALSE(ledger().replacing());
  }

  void AwaitForgotten(const std::string& name) {
    Await(
        "the ledger to forget", [&] { return !job_->history().ledger().FindWorker(name); }, 30s);
  }
};

TEST_F(Rollback, WorkersGoOnFromTheCheckpointInEveryMode) {
  plan_.pass_items = 10000;
  plan_.expire_after = 3;
  plan_.habits.cache_percent = 80;
  plan_.habits.sparse_percent = 60;
  Start(3);
  for (const int64_t bound : {kLockstep, int64_t{3}, kAsync}) {
    job_->admin().SetMode(bound);
    RunFor(1s);
    const SavedJob& saved = SaveAndGoOn();
    job_->admin().SetMode(1);
    job_->admin().SetRate(1.0 / 16);
    RunFor(500ms);
    const Clock minimum = ledger().minimum();
    RollBackTo(saved);
    EXPECT_GE(ledger().minimum(), minimum);
    EXPECT_EQ(BoundAt(ledger().schedule(), ledger().minimum()), bound);
    AwaitProgress();
    Observe();
  }
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Rollback, KeepsTheLatestPromotionAsFailoversDo) {
  Start(2);
  job_->admin().Promote(5);
  Await("the promotion", [&] { return ledger().promotion().version() == 5; });
  const SavedJob& saved = SaveAndGoOn();
  job_->admin().Promote(3);
  job_->ActiveCoordinator().Kill();
  job_->Primary(0).Kill();
  Await(
      "the promotion", [&] { return ledger().promotion().version() == 3; }, 30s);
  RollBackTo(saved);
  AwaitProgress();
  Observe();
  EXPECT_EQ(ledger().promotion().path(), "/exports/3");
}

class LockstepRollback : public Rollback {
 protected:
  // Returns once the first rank is in a step that takes this much longer, and the job is back.
  void RollBackDuringStepOf(Duration time) {
    plan_.bound = kLockstep;
    Start(2);
    const SavedJob& saved = SaveAndGoOn();
    worker(0).StallFor(time);
    RunFor(300ms);
    RollBackTo(saved);
    saved_before_ = worker(1).saved();
  }

  uint64_t SavedSince() { return worker(1).saved() - saved_before_; }

  uint64_t saved_before_ = 0;
};

TEST_F(LockstepRollback, WaitsForARankInMidStepThoughTheCoordinatorChanges) {
  RollBackDuringStepOf(8s);
  RunFor(1s);
  job_->ActiveCoordinator().Kill();
  RunFor(5s);
  EXPECT_EQ(SavedSince(), 0);
  AwaitProgress();
  EXPECT_EQ(world_.counted("awaited worker given up"), 0);
  Observe();
}

TEST_F(LockstepRollback, WaitsForAFirstStepAsLongAsItWouldHaveAnyway) {
  plan_.bound = kLockstep;
  Start(1);
  const SavedJob& saved = SaveAndGoOn();
  job_->StartWorker("compiling", plan_.habits).StallFor(40s);
  RunFor(1s);
  worker(1).IdleFor(1s);  // Between its dropped push and its join.
  RollBackTo(saved);
  const uint64_t before = worker(0).saved();
  RunFor(35s);
  EXPECT_EQ(worker(0).saved(), before);
  AwaitProgress();
  EXPECT_EQ(world_.counted("awaited worker given up"), 0);
}

TEST_F(LockstepRollback, GivesUpARankThatHangs) {
  RollBackDuringStepOf(100s);
  Await(
      "steps without it", [&] { return SavedSince() > 0; }, 12s);
}

TEST_F(LockstepRollback, GivesUpARankThatIsKilled) {
  RollBackDuringStepOf(100s);
  worker(0).Kill();
  Await(
      "steps without it", [&] { return SavedSince() > 0; }, 1s);
}

TEST_F(LockstepRollback, GivesUpARankThatLeavesHoweverPatientTheJobIs) {
  plan_.settings.set_silent_timeout(100);
  plan_.settings.set_idle_timeout(100);
  RollBackDuringStepOf(100s);
  RunFor(1s);
  worker(0).Leave();
  Await(
      "steps without it", [&] { return SavedSince() > 0 && !worker(0).running(); }, 1s);
}

TEST_F(LockstepRollback, GivesUpARankThatIsEvicted) {
  RollBackDuringStepOf(100s);
  job_->admin().Evict("w0");
  Await(
      "steps without it", [&] { return SavedSince() > 0; }, 1s);
}

TEST_F(LockstepRollback, GivesUpARankThatPausesAlone) {
  RollBackDuringStepOf(2s);
  worker(0).PauseFor(100s);
  Await(
      "steps without it", [&] { return SavedSince() > 0; }, 3s);
}

TEST_F(LockstepRollback, DoesNotPartRanksThatPausedTogether) {
  plan_.bound = kLockstep;
  Start(2);
  const SavedJob& saved = SaveAndGoOn();
  const Clock clock = worker(0).begun() + 3;
  worker(0).PauseFor(5s, clock);
  worker(1).PauseFor(40s, clock);
  RunFor(1s);
  RollBackTo(saved);
  const uint64_t before = worker(0).saved();
  RunFor(35s);
  EXPECT_EQ(worker(0).saved(), before);
  AwaitProgress();
}

TEST_F(LockstepRollback, BringsARankThatHadSkippedPastTheHorizonToTheClockOfTheOthers) {
  plan_.bound = kLockstep;
  plan_.habits.catches_up = true;
  plan_.settings.set_stuck_timeout(100);
  Start(5);
  const SavedJob& saved = SaveAndGoOn();
  job_->admin().SetMode(3);
  RunFor(1s);
  worker(3).StallFor(10s);
  worker(4).StallFor(3s);
  RunFor(4s);
  ASSERT_GT(job_->history().ledger().FindWorker("w4")->next_clock(), ledger().horizon() + 1);
  RollBackTo(saved);
  RunFor(1s);
  EXPECT_EQ(job_->history().ledger().FindWorker("w4")->next_clock(), ledger().minimum());
  EXPECT_EQ(worker(4).begun(), worker(0).begun());
  RunFor(6s);
  AwaitProgress();
  Observe();
}

class LateDrop : public Rollback {
 protected:
  // The operator's beats with the drop wait on the way, and the operator gives up.
  void HoldDrop() {
    Start(2);
    job_->network().set_filter([this](const Process& from, const Process&, const Message&) {
      return &from == &job_->admin() ? Network::Verdict::kHold : Network::Verdict::kPass;
    });
    job_->admin().Drop(kMarks);
    RunFor(100ms);
    job_->admin().CutPower();
    Deliver();
  }

  void ExpectNoDrop() {
    job_->network().ReleaseHeld();
    RunFor(1s);
    EXPECT_EQ(world_.counted("table dropped"), 0);
  }
};

TEST_F(LateDrop, IsNotRunOnceTheJobHasGoneOnWithoutItsSender) {
  HoldDrop();
  RunFor(3s);
  ExpectNoDrop();
}

TEST_F(Rollback, AReplicaThatWasAwayKeepsNothingThatWasUndone) {
  Start(2);
  const SavedJob& saved = SaveAndGoOn();
  ReplicaProcess& away = job_->Backup(0, 1);
  away.Kill();
  RollBackTo(saved);
  away.Start();
  RunFor(2s);
  job_->Primary(0).Kill();
  AwaitProgress();
  Observe();
}

TEST_F(Rollback, WorkersAndReadersWaitForOneThatDiedHalfWayAndAnotherCheckpointMayFollow) {
  Start(2);
  const SavedJob& first = SaveAndGoOn();
  const SavedJob& second = SaveAndGoOn();
  Restorer& doomed = job_->StartRestorer(second);
  Await("its beginning", [&] { return ledger().replacing(); });
  doomed.Kill();
  job_->admin().Observe();
  for (Process* server : job_->Servers()) server->CutPower();
  for (Process* server : job_->Servers()) server->Start();
  RunFor(5s);
  EXPECT_FALSE(job_->admin().idle());
  EXPECT_THAT(worker(0).session().WaitingFor(), testing::HasSubstr("run it again"));
  EXPECT_TRUE(worker(0).session().view().worker().has_cursor());
  RollBackTo(first);
  AwaitProgress();
  Observe();
}

TEST_F(Rollback, AReadThatWaitedLongIsAnsweredAsSoonAsItEnds) {
  Start(1);
  const SavedJob& saved = SaveAndGoOn();
  Restorer& doomed = job_->StartRestorer(saved);
  Await("its beginning", [&] { return ledger().replacing(); });
  doomed.Kill();
  job_->admin().Observe();
  RunFor(10s);
  RollBackTo(saved);
  Await(
      "the read", [&] { return job_->admin().idle(); }, 50ms);
}

TEST_F(Rollback, ADeclarationThatWaitsForItLeavesItTheStagingMemory) {
  plan_.limits.staging_bytes = 1;
  plan_.turn_free_bytes = 0;
  Start(1);
  const SavedJob& saved = SaveAndGoOn();
  Restorer& doomed = job_->StartRestorer(saved);
  Await("its beginning", [&] { return ledger().replacing(); });
  doomed.Kill();
  RunFor(1s);  // The primaries hear of it after the coordinator.
  job_->admin().DeclareTable();
  RunFor(1s);
  EXPECT_EQ(job_->Primary(0).Report().totals().staged_bytes(), 0);
  RollBackTo(saved);
  Await("the table", [&] { return job_->admin().idle(); });
}

TEST_F(Rollback, ARestorerThatWasOvertakenCannotFinishALaterTry) {
  Start(1);
  const SavedJob& first = SaveAndGoOn();
  const SavedJob& second = SaveAndGoOn();
  Restorer& slow = job_->StartRestorer(first);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const auto& commands = message.envelope.client_beat().commands();
    const bool finishes = &from == &slow && !commands.empty() && commands[0].restore().finish();
    return finishes ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  RunFor(1s);
  RollBackTo(second);
  Restorer& doomed = job_->StartRestorer(first);
  Await("its beginning", [&] { return ledger().replacing(); });
  doomed.Kill();
  Deliver();
  Await("the first to end", [&] { return !slow.running(); });
  EXPECT_TRUE(ledger().replacing());
}

TEST_F(Rollback, ANameThatTheCheckpointHadForgottenGetsItsCursorBack) {
  plan_.settings.set_departed_kept(0);
  Start(2);
  worker(1).Leave();
  AwaitForgotten("w1");
  const SavedJob& saved = SaveAndGoOn();
  job_->StartWorker("w1", plan_.habits);
  AwaitProgress();
  RollBackTo(saved);
  AwaitProgress();
}

TEST_F(Rollback, AWorkerThatWasForgottenBeforeItGoesOnAfterIt) {
  plan_.settings.set_departed_kept(0);
  Start(2);
  const SavedJob& saved = SaveAndGoOn();
  worker(1).Pause();
  AwaitForgotten("w1");
  RollBackTo(saved);
  worker(1).Resume();
  AwaitProgress();
  EXPECT_TRUE(worker(1).running());
}

class Dropping : public Story {
 protected:
  // In lockstep, so the other worker's step stays staged.
  void HoldOneStep() {
    plan_.bound = kLockstep;
    Start(2);
    worker(1).HangFrom(0);
    RunFor(500ms);
    ASSERT_EQ(worker(0).pending(), 1);
  }

  void DropAndGoOn(const std::string& table) {
    job_->admin().Drop(table);
    Await("the drop", [&] { return job_->admin().idle(); });
    RunFor(300ms);
    worker(1).HangFrom(Worker::kNever);
    AwaitProgress();
    Observe();
  }
};

TEST_F(Dropping, AStagedStepDoesNotReachTheNextTableOfTheName) {
  HoldOneStep();
  DropAndGoOn(kMarks);
  EXPECT_EQ(worker(0).dropped(), 1);
}

TEST_F(Dropping, AStepThatLeavesTheTableAloneIsSaved) {
  HoldOneStep();
  job_->admin().DeclareTable();
  Await("the table", [&] { return job_->admin().idle(); });
  DropAndGoOn("table1");
  EXPECT_EQ(worker(0).dropped() + worker(1).dropped(), 0);
}

// Every primary lets its slice go, and only the first to say so is heard in each round.
TEST_F(Dropping, AStepOnManyShardsIsStagedAgainOnAllAtOnce) {
  plan_.shards = 24;
  HoldOneStep();
  job_->admin().DeclareTable();
  Await("the table", [&] { return job_->admin().idle(); });
  DropAndGoOn("table1");
  EXPECT_EQ(worker(0).dropped() + worker(1).dropped(), 0);
  EXPECT_LE(world_.counted("round abandoned"), 2);
}

// The sum would carry the later step's version, so no primary could tell that it holds the other.
TEST_F(Dropping, AnAggregatorSumsNoStepFromBeforeItWithOneFromAfter) {
  plan_.bound = kLockstep;
  plan_.habits.host_group = 1;
  Start(2);
  Quiesce();
  std::vector<Version> offered_as_of;
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    if (message.envelope.has_offer() && message.envelope.offer().end() == pb::Offer::OPEN) {
      offered_as_of.push_back(message.envelope.offer().reshaped_at());
      return Network::Verdict::kHold;
    }
    const bool tells = message.envelope.has_view() && &to == &worker(1);
    return tells ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  job_->admin().Drop(kMarks);
  const auto knows_table = [&] {
    return worker(0).session().RecordOf(TableIdOf(kMarks)) != nullptr;
  };
  Await("w0 to hear of the drop", std::not_fn(knows_table));
  job_->StartWorker("declarer", {});
  Await("w0 to hear of the new table", knows_table);
  LetWorkersGoOn();
  Await("both offers", [&] { return offered_as_of.size() == 2; });
  ASSERT_THAT(offered_as_of, testing::UnorderedElementsAre(0, ledger().reshaped_at()));

  Deliver();
  job_->network().ReleaseHeld();
  AwaitProgress();
  EXPECT_EQ(worker(0).dropped(), 0);
  EXPECT_EQ(worker(1).dropped(), 1);
  Observe();
}

TEST_F(Dropping, APrimaryThatHasNotHeardOfTheDropSumsNothing) {
  HoldOneStep();
  job_->admin().Drop(kMarks);
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    const bool news = message.envelope.has_directive() && ledger().reshaped_at() > 0;
    const bool to_primary = &to == &job_->Primary(0) || &to == &job_->Primary(1);
    return news && to_primary ? Network::Verdict::kDrop : Network::Verdict::kPass;
  });
  Await("the drop", [&] { return ledger().reshaped_at() > 0; });
  worker(1).Kill();
  job_->admin().Evict("w1");
  RunFor(200ms);
  Deliver();
  AwaitProgress();
  Observe();
}

}  // namespace
}  // namespace paceline::sim

// Workers and passes that the ledger has forgotten, and commands that must never commit.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class Forgetting : public Story {
 protected:
  Forgetting() { plan_.settings.set_departed_kept(0); }

  Worker& StartAndAwait(const std::string& name) {
    Worker& started = job_->StartWorker(name, plan_.habits);
    Await("a saved step", [&] { return started.saved() > 0; });
    return started;
  }

  void AwaitForgotten(const std::string& name) {
    Await(
        "the ledger to forget",
        [&] { return job_->history().ledger().FindWorker(name) == nullptr; }, 30s);
  }

  // The worker's last steps are saved, but it hears nothing until its name is forgotten.
  void ForgetWhileDeaf(Worker& deaf) {
    Lose(pb::Envelope::kView, nullptr, &deaf);
    RunFor(250ms);
    ASSERT_GT(deaf.pending(), 0);
    deaf.Pause();
    AwaitForgotten(deaf.worker_name());
    Deliver();
  }

  void ExpectItSettlesEveryTicket(Worker& deaf) {
    ForgetWhileDeaf(deaf);
    const uint64_t pushed = deaf.saved() + deaf.dropped() + deaf.pending();
    const uint64_t saved = deaf.saved();
    deaf.HangFrom(0);
    deaf.Resume();
    Await("its tickets", [&] { return deaf.pending() == 0; });
    EXPECT_EQ(deaf.saved() + deaf.dropped(), pushed);
    EXPECT_GT(deaf.saved(), saved);
    deaf.HangFrom(Worker::kNever);
    AwaitProgress();
    Observe();
  }
};

// The oracle compares the cursor at the start of each step.
TEST_F(Forgetting, ANameComesBackWithItsCursorThroughAFailover) {
  Start(2);
  worker(1).Leave();
  AwaitForgotten("w1");
  job_->ActiveCoordinator().Kill();
  job_->Primary(0).Kill();
  job_->Primary(1).Kill();
  EXPECT_NE(StartAndAwait("w1").session().view().worker().previous_member(), 0);
  Observe();
}

TEST_F(Forgetting, ADeadWorkerLearnsItsTicketsFateFromTheArchive) {
  Start(2);
  ExpectItSettlesEveryTicket(worker(1));
}

TEST_F(Forgetting, SoDoesOneWithADefaultName) {
  Start(1);
  ExpectItSettlesEveryTicket(StartAndAwait("unnamed"));
}

TEST_F(Forgetting, AReplacedWorkerLearnsThatItWasReplaced) {
  Start(2);
  ForgetWhileDeaf(worker(1));
  StartAndAwait("w1").Leave();
  AwaitForgotten("w1");
  worker(1).Resume();
  Await("the first process to end", [&] { return !worker(1).running(); });
  EXPECT_EQ(world_.counted("worker replaced under its name"), 1);
}

TEST_F(Forgetting, ALookUpThatAnotherProcessOvertakesIsMadeAgain) {
  Start(2);
  worker(1).Leave();
  AwaitForgotten("w1");
  Worker& slow = job_->StartWorker("w1", plan_.habits);
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    const bool joins =
        &from == &slow && message.envelope.client_beat().worker().has_join_replacing();
    const bool tells = &to == &slow && slow.session().view().version() > 0;
    return joins   ? Network::Verdict::kHold
           : tells ? Network::Verdict::kDrop
                   : Network::Verdict::kPass;
  });
  RunFor(200ms);
  StartAndAwait("w1").Leave();
  AwaitForgotten("w1");
  RunFor(200ms);  // So that no view shows the other process.
  Deliver();
  job_->network().ReleaseHeld();
  Await("its first step", [&] { return slow.saved() > 0; });
}

TEST_F(Forgetting, ALateWorkerGoesThroughForgottenPassesAndTrainsNoItemTwice) {
  plan_.pass_items = 12;
  Start(1);
  Await("five passes", [&] { return worker(0).passes_done() >= 5; });
  EXPECT_LE(ledger().passes_size(), 2);
  EXPECT_GE(StartAndAwait("late").passes_done(), 5);
  Observe();
}

TEST_F(Forgetting, ARebuiltReplicaHasTheArchive) {
  plan_.shards = 1;
  Start(2);
  worker(1).Leave();
  AwaitForgotten("w1");
  for (size_t slot = 0; slot < plan_.replicas; ++slot) {
    ReplicaProcess& replica = job_->replica(0, slot);
    replica.Kill();
    replica.disk().contents() = {};
    replica.Start();
    RunFor(3s);
  }
  EXPECT_NE(StartAndAwait("w1").session().view().worker().previous_member(), 0);
}

}  // namespace
}  // namespace paceline::sim

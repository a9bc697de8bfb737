// A worker that wakes long after its death still learns what became of its last step.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class ForgottenWorker : public Story {
 protected:
  // w0 freezes with a step pending, which is then saved.
  void SaveItsStepAndForgetIt() {
    worker(1).HangFrom(0);
    RunFor(500ms);
    ASSERT_EQ(worker(0).pending(), 1);
    saved_ = worker(0).saved();
    worker(0).Pause();
    Lose(Kind::kView, nullptr, &worker(0));
    worker(1).HangFrom(Worker::kNever);
    Await(
        "the ledger to forget", [&] { return !job_->history().ledger().FindWorker("w0"); }, 30s);
  }

  void SetUp() override {
    plan_.bound = kLockstep;
    plan_.settings.set_departed_kept(0);
    Start(2);
  }

  void TakeCheckpoint() {
    job_->TakeCheckpoint();
    Await("a checkpoint", [&] { return !job_->checkpoints().empty(); });
  }

  void RollBack() {
    const Restorer& restorer = job_->StartRestorer(job_->checkpoints().back());
    Await("the rollback", [&] { return !restorer.running(); });
  }

  void ExpectItToHearSaved() {
    Deliver();
    worker(0).Resume();
    Await("its ticket", [&] { return worker(0).pending() == 0; });
    EXPECT_EQ(worker(0).saved(), saved_ + 1);
  }

  uint64_t saved_ = 0;
};

TEST_F(ForgottenWorker, HearsSavedThoughARollbackHasUndoneTheStep) {
  TakeCheckpoint();
  SaveItsStepAndForgetIt();
  RollBack();
  ExpectItToHearSaved();
}

TEST_F(ForgottenWorker, HearsSavedThoughItsNameWasTakenOverAfterARollback) {
  SaveItsStepAndForgetIt();
  TakeCheckpoint();
  RollBack();
  const Worker& successor = job_->StartWorker("w0", plan_.habits);
  Await("its successor's step", [&] { return successor.saved() > 0; });
  ExpectItToHearSaved();
}

}  // namespace
}  // namespace paceline::sim

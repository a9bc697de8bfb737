// Previews keep towers fresh while steps upload, and stay out of everything else.
#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr Duration kStep = 400ms;

class Previewing : public Story {
 protected:
  Previewing() {
    plan_.habits = {.step_time = kStep, .catches_up = true, .trains_tower = true, .previews = true};
  }

  // Slices arrive only once a turn, as after a long upload. Hints are not held.
  void StartWithSlowUploads() {
    Start(8);
    job_->network().set_filter([this](const Process&, const Process& to, const Message& message) {
      if (message.envelope.has_stage() && !releasing_) return Network::Verdict::kHold;
      const bool lost = message.envelope.has_preview() && &to == deaf_to_previews_;
      return lost ? Network::Verdict::kDrop : Network::Verdict::kPass;
    });
    Pace();
  }

  double Pace() {
    constexpr int kTurns = 50;
    const uint64_t saved = worker(0).saved();
    for (int turn = 0; turn < kTurns; ++turn) {
      RunFor(kTurn);
      releasing_ = true;
      job_->network().ReleaseHeld();
      releasing_ = false;
    }
    return static_cast<double>(worker(0).saved() - saved) / (kTurns * ToSeconds(kTurn)) *
           ToSeconds(kStep);
  }

  void Finish() {
    Deliver();
    job_->network().ReleaseHeld();
    AwaitProgress();
    Observe();
  }

  uint64_t previews() const { return world_.counted("preview read"); }

  static constexpr Duration kTurn = 290ms;
  bool releasing_ = false;
  const Process* deaf_to_previews_ = nullptr;
};

TEST_F(Previewing, TakesTheUploadOutOfTheWait) {
  StartWithSlowUploads();
  const uint64_t before = previews();
  EXPECT_GT(Pace(), 0.85);
  EXPECT_GT(previews() - before, 200);
  EXPECT_GT(job_->ActiveCoordinator().Status().fresh_share(), 0.7);
  Finish();
}

TEST_F(Previewing, MustBeAskedFor) {
  plan_.habits.previews = false;
  StartWithSlowUploads();
  EXPECT_LT(Pace(), 0.8);
  EXPECT_EQ(previews(), 0);
  Finish();
}

TEST_F(Previewing, IsNotUsedWhereUploadsAreQuick) {
  Start(8);
  RunFor(50 * kStep);
  EXPECT_EQ(previews(), 0);
}

TEST_F(Previewing, EndsAtALockstepBoundary) {
  StartWithSlowUploads();
  job_->admin().SetMode(kLockstep);
  Pace();
  const uint64_t before = previews();
  EXPECT_GT(Pace(), 0.3);
  EXPECT_EQ(previews(), before);
  Finish();
}

TEST_F(Previewing, FallsBackOnCommitsIfAPrimaryMissesTheHints) {
  StartWithSlowUploads();
  deaf_to_previews_ = &job_->Primary(1);
  EXPECT_GT(Pace(), 0.25);
  EXPECT_EQ(deaths(), 0);
  Finish();
}

}  // namespace
}  // namespace paceline::sim

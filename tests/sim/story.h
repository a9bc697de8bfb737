#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <optional>
#include <string_view>

#include "sim/job/cluster.h"

namespace paceline::sim {

// A scripted run, which the oracles judge as they do a random one. `--gtest_random_seed` changes
// its timing, and PACELINE_TRACE=1 prints all that happens.
class Story : public testing::Test {
 protected:
  // For stories of what counts as silence: it shows at once, and half a second of it is fatal.
  void SetImpatientLockstep() {
    plan_.bound = kLockstep;
    plan_.settings.set_silent_timeout(0.5);
    plan_.settings.set_idle_timeout(0.5);
  }

  using Kind = pb::Envelope::BodyCase;

  Story();

  // Starts the job of `plan_`, and returns once each worker has saved a step.
  void Start(int workers);
  Worker& worker(size_t index) { return job_->workers().at(index); }
  const pb::LedgerState& ledger() { return job_->history().ledger().state(); }
  Version version() { return job_->history().latest(); }
  uint64_t deaths() const { return world_.counted("worker declared dead"); }

  // Both end the test at a broken promise, and Await also if `done` takes longer than `limit`.
  void Await(std::string_view what, const std::function<bool()>& done, Duration limit = 10s);
  void RunFor(Duration duration);
  // Until every running worker has saved steps that it has not pushed yet.
  void AwaitProgress(Duration limit = 10s);
  // Has the oracles compare every table with all that was acknowledged.
  void Observe();
  // Stops the workers inside a step, and lets all that they pushed be saved.
  void Quiesce();
  void LetWorkersGoOn();

  // Loses such messages until Deliver. A null process stands for any.
  void Lose(Kind kind, const Process* from = nullptr, const Process* to = nullptr);
  void Deliver() { job_->network().set_filter(nullptr); }
  // Gives this fate to every swap that would commit a round.
  void InterceptCommits(Etcd::Fate fate);
  size_t intercepted_commits() const { return intercepted_commits_; }

  Plan plan_;
  World world_;
  std::optional<Cluster> job_;

 private:
  bool RunUntil(const std::function<bool()>& done, Duration limit);

  size_t intercepted_commits_ = 0;
};

}  // namespace paceline::sim

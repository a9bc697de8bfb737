#include "apps/demo/demo.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/local_cluster/local_cluster.h"
#include "apps/train/evaluator.h"
#include "apps/train/progress_bar.h"
#include "apps/train/synthetic_log.h"
#include "client/operator.h"
#include "core/base/cores.h"
#include "testing/check/step_audit.h"

namespace paceline {
namespace {

constexpr double kStepSeconds = 0.25;
constexpr uint64_t kBatch = 256;
constexpr double kSpellSeconds = 3;
constexpr int64_t kBound = 3;

TrainOptions TrainingOf(const DemoOptions& options, const std::string& job) {
  return {.job = job,
          .worker_prefix = "worker",
          .workers = options.workers,
          .batch = kBatch,
          .learning = {.seed = options.seed},
          .step_seconds = kStepSeconds,
          .spells = {.spell_seconds = kSpellSeconds, .seed = options.seed},
          .audit = true};
}

// The demo's script, on a cluster that is up and in lockstep.
class Tour {
 public:
  Tour(const DemoOptions& options, LocalCluster& cluster, const std::function<bool()>& interrupted)
      : cluster_(cluster),
        interrupted_(interrupted),
        log_(static_cast<uint64_t>(options.seconds / kStepSeconds) * options.workers * kBatch),
        training_(TrainingOf(options, cluster.path())),
        fleet_(log_, training_),
        evaluator_(log_, training_),
        operator_(cluster.path()) {}

  DemoReport Run() {
    Say(fmt::format("{} workers share {} examples; at any moment {:.0f}% of them run 3x slower",
                    training_.workers, log_.training_size(), 100 * SlowShare()));
    report_.first_log_loss = evaluator_.ScoreSample().log_loss;
    phase_.mode = "lockstep";
    TrainUntil(1.0 / 3);
    Switch(kBound, fmt::format("s = {}", kBound));
    TrainUntil(1.0 / 2);
    KillPrimary();
    TrainUntil(2.0 / 3);
    Switch(kAsync, "async");
    while (Watch()) {
    }
    EndPhase();
    Say("Reading back the count of every step and every example");
    report_.new_primary = cluster_.Primary(0);
    report_.totals = fleet_.totals();
    report_.miscounted_examples =
        MiscountedExamples(training_.job, training_.AuditTable(), log_.training_size(),
                           training_.epochs, training_.timeout);
    return report_;
  }

 private:
  double SlowShare() const {
    const SlowSpells spells(training_.spells, training_.workers);
    double slow = 0;
    for (uint32_t worker = 0; worker < training_.workers; ++worker) {
      if (spells.SlowdownAt(worker, 0) > 1) ++slow;
    }
    return slow / training_.workers;
  }

  void Say(const std::string& text) const {
    bar_.Erase();
    fmt::print(stderr, "{}\n", text);
  }

  double Done() const {
    return static_cast<double>(fleet_.totals().examples) /
           static_cast<double>(log_.training_size());
  }

  // Shows progress for a moment. False once the pass is over.
  bool Watch() {
    std::this_thread::sleep_for(20ms);
    if (interrupted_()) throw Interrupted("interrupted");
    const FleetTotals now = fleet_.totals();
    bar_.Show(fmt::format("{:8}", phase_.mode), Done(),
              fmt::format("{:.0f} s, {} steps saved", now.seconds, now.steps));
    return fleet_.Running();
  }

  void TrainUntil(double done) {
    while (Done() < done && Watch()) {
    }
  }

  void EndPhase() {
    // Workers count a saved step only when they begin another, so the ledger is more up to date.
    const uint64_t saved = operator_.FetchStatus(training_.timeout).examples();
    FleetTotals now = fleet_.totals();
    now.examples = saved;
    phase_.seconds = now.seconds - phase_start_.seconds;
    phase_.examples = now.examples - phase_start_.examples;
    phase_.goodput = Goodput(training_, phase_start_, now);
    phase_.read_age = MeanReadAge(phase_start_, now);
    phase_.held_out = evaluator_.ScoreSample();
    report_.phases.push_back(phase_);
    phase_start_ = now;
  }

  void Switch(int64_t bound, const std::string& mode) {
    pb::Command command;
    command.mutable_set_mode()->set_bound(bound);
    const int64_t boundary = operator_.Run(command, training_.timeout).boundary();
    EndPhase();
    Say(fmt::format("Held-out loss is {:.4f}. Switched from {} to {} at clock {}",
                    phase_.held_out.log_loss, phase_.mode, mode, boundary));
    phase_ = {.mode = mode, .boundary = boundary};
  }

  void KillPrimary() {
    report_.killed_primary = cluster_.Primary(0);
    cluster_.Kill(report_.killed_primary);
    Say(fmt::format("Killed {}, the primary of shard 0, with SIGKILL", report_.killed_primary));
  }

  LocalCluster& cluster_;
  const std::function<bool()>& interrupted_;
  SyntheticLog log_;
  TrainOptions training_;
  Fleet fleet_;
  Evaluator evaluator_;
  Operator operator_;
  ProgressBar bar_;
  DemoPhase phase_;
  FleetTotals phase_start_;
  DemoReport report_;
};

}  // namespace

DemoOptions::DemoOptions()
    : workers(std::clamp(4 * UsableCores(), 20U, 60U)),
      shards(std::clamp(UsableCores() / 2, 2U, 4U)) {}

DemoReport RunDemo(const DemoOptions& options, const std::function<bool()>& interrupted) {
  set_interrupt_check(interrupted);
  fmt::print(stderr, "Starting 3 etcd members, 3 coordinators and {} shards of 3 replicas\n",
             options.shards);
  const TempFolder folder;
  LocalCluster cluster =
      LocalCluster::Create(folder.path() / "job", {.shards = options.shards, .bound = kLockstep});
  cluster.Up();
  return Tour(options, cluster, interrupted).Run();
}

}  // namespace paceline

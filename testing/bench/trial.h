#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "admin/local_cluster/local_cluster.h"
#include "client/operator.h"
#include "testing/bench/deployment.h"
#include "testing/bench/fleet.h"
#include "testing/bench/monitor.h"
#include "testing/bench/plan.h"
#include "testing/bench/report.h"
#include "testing/faults/injector.h"

namespace paceline::bench {

struct TrialOptions {
  std::string job;            // Empty to start a local cluster.
  std::filesystem::path out;  // Keeps the history and the logs. Empty to keep nothing.
  std::string run;            // Empty for a random name.
  uint32_t part = 0;
  uint32_t parts = 1;
  std::optional<double> start_at;  // In Unix time. By default, once every worker has joined.
  bool shim = false;               // Allows NeedsShim faults that the scenario does not list.
  std::function<void(const LocalNode&, Launch&)> edit_launch;
};

// A scenario's workers at work on a job, with the checker on. It injects no fault by itself.
class Trial {
 public:
  // Returns once the workers have been told to start.
  Trial(Scenario scenario, const TrialOptions& options);

  const Plan& plan() const { return plan_; }
  double epoch() const { return findings_.epoch; }
  Fleet& fleet() { return *fleet_; }
  // Both throw InvalidArgument unless the job runs on this machine.
  LocalCluster& cluster();
  Injector& injector();
  // Throws InvalidArgument unless the trial has made one.
  Deployment& deployment();

  // Returns the boundary, or nothing after a timeout. It may run beside the other calls.
  std::optional<int64_t> SwitchMode(BoundRange mode, Duration timeout = 60s);
  // For a switch that was made by other means.
  void RecordSwitch(BoundRange mode, std::optional<int64_t> boundary);
  void NoteProblem(std::string problem) { findings_.problems.push_back(std::move(problem)); }

  // Repairs every fault, stops the workers, audits, and judges.
  Findings Finish();

 private:
  std::string StartJob(const Scenario& scenario, const TrialOptions& options);
  void ConfigureJob(bool own_cluster);
  Monitor::Census MakeCensus();
  void StopWorkers();
  void EvictStragglers();
  void NoteCrashedNodes();
  void NoteLongGap();
  void Judge();
  Duration patience() const { return FromSeconds(plan_.scenario.patience); }

  TempFolder scratch_;
  std::optional<ShimFolder> shim_;
  std::optional<Hosts> hosts_;
  std::optional<Deployment> deployment_;
  std::optional<LocalCluster> cluster_;
  Plan plan_;
  std::optional<Operator> operator_;
  std::optional<history::Writer> switches_;
  std::optional<Fleet> fleet_;
  std::optional<Injector> injector_;
  std::optional<Monitor> monitor_;
  Findings findings_;
};

// Plays the scenario's faults and switches at their times, and returns at its end.
void PlayTimeline(Trial& trial);

}  // namespace paceline::bench

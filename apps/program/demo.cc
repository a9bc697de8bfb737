#include "apps/demo/demo.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <nlohmann/json.hpp>

#include "admin/cli/command.h"

namespace paceline {
namespace {

std::atomic<int> stop_signal = 0;

void PrintJson(const DemoOptions& options, const DemoReport& report) {
  nlohmann::ordered_json phases;
  for (const DemoPhase& phase : report.phases) {
    phases.push_back({{"mode", phase.mode},
                      {"boundary", phase.boundary},
                      {"seconds", phase.seconds},
                      {"examples", phase.examples},
                      {"goodput", phase.goodput},
                      {"read_age", phase.read_age},
                      {"log_loss", phase.held_out.log_loss},
                      {"auc", phase.held_out.auc.value_or(0.5)}});
  }
  const nlohmann::ordered_json json{{"workers", options.workers},
                                    {"shards", options.shards},
                                    {"seconds", report.totals.seconds},
                                    {"examples", report.totals.examples},
                                    {"steps", report.totals.steps},
                                    {"dropped_steps", report.totals.dropped_steps},
                                    {"first_log_loss", report.first_log_loss},
                                    {"phases", phases},
                                    {"killed_primary", report.killed_primary},
                                    {"new_primary", report.new_primary},
                                    {"violations", report.violations()}};
  fmt::print("{}\n", json.dump());
}

void PrintText(const DemoReport& report) {
  fmt::print("\nmode      from clock  seconds  goodput  read age  held-out loss     AUC\n");
  for (const DemoPhase& phase : report.phases) {
    fmt::print("{:8}  {:10}  {:7.1f}  {:6.1f}%  {:8.2f}  {:13.4f}  {:6.4f}\n", phase.mode,
               phase.boundary, phase.seconds, 100 * phase.goodput, phase.read_age,
               phase.held_out.log_loss, phase.held_out.auc.value_or(0.5));
  }
  fmt::print("\nGoodput is the work done over the work possible if nobody ever waited.\n");
  fmt::print("{} took over from {}, which was killed.\n", report.new_primary,
             report.killed_primary);
  if (report.violations() == 0) {
    fmt::print("OK: each of {} acknowledged steps and {} examples counts exactly once.\n",
               report.totals.steps, report.totals.examples);
  } else {
    fmt::print("FAILED: {} steps and {} examples were lost or counted twice.\n",
               report.totals.miscounted_steps, report.miscounted_examples);
  }
}

int Run(const DemoOptions& options, bool json) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal, [](int received) { stop_signal = received; });
  }
  try {
    const DemoReport report = RunDemo(options, [] { return stop_signal != 0; });
    json ? PrintJson(options, report) : PrintText(report);
    return report.violations() == 0 ? 0 : 1;
  } catch (const std::exception&) {
    // Ctrl-C reaches the nodes too, so it may surface as any error.
    if (stop_signal == 0) throw;
    fmt::print(stderr, "Interrupted. The cluster is stopped and its data deleted.\n");
    return 128 + stop_signal;
  }
}

const CliCommand kDemo(
    "demo", "Train with laggards on a temporary cluster, switch modes and kill a primary",
    [](CLI::App& app) {
      auto options = std::make_shared<DemoOptions>();
      auto json = std::make_shared<bool>();
      app.option_defaults()->always_capture_default();
      app.add_option("--workers", options->workers, "Worker processes")->check(CLI::Range(1, 1000));
      app.add_option("--shards", options->shards, "Shards, of three replicas each")
          ->check(CLI::Range(1, 64));
      app.add_option("--seconds", options->seconds, "Length of the training if nobody waits")
          ->check(CLI::Range(5.0, 3600.0));
      app.add_option("--seed", options->seed, "Of the initial weights and the slow spells");
      AddJsonFlag(app, *json);
      return [options, json] { return Run(*options, *json); };
    });

}  // namespace
}  // namespace paceline

#include <unistd.h>

#include <thread>

#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "admin/status/status_json.h"
#include "admin/status/status_screen.h"

namespace paceline {
namespace {

struct StatusOptions {
  std::string job;
  bool json = false;
  bool watch = false;
  std::optional<double> interval;
};

void Show(const StatusOptions& options, const Report& report, const Rates& rates) {
  if (options.json) {
    nlohmann::json document = StatusJson(report);
    document.update(RatesJson(rates));
    PrintJson(document);
  } else if (options.watch) {
    const char* separator = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "\n";
    fmt::print("{}{}", separator, StatusScreen(report, rates));
  } else {
    fmt::print("{}", StatusScreen(report, rates));
  }
}

int Status(const StatusOptions& options) {
  Reporter reporter(options.job, Role::kWorker);
  Report earlier = reporter.Take();
  // Rates need a second look, which a script that polls should not have to wait for.
  if (!options.watch && options.json && !options.interval) {
    PrintJson(StatusJson(earlier));
    return 0;
  }
  const bool no_workers =
      earlier.LiveWorkers().empty() && earlier.CountWorkers(pb::WorkerRecord::PARKED) == 0;
  if (!options.watch && (no_workers || !earlier.status.can_commit())) {
    Show(options, earlier, {});
    return 0;
  }
  do {
    std::this_thread::sleep_until(earlier.taken + FromSeconds(options.interval.value_or(1)));
    Report later = reporter.Take();
    Show(options, later, RatesBetween(earlier, later));
    earlier = std::move(later);
  } while (options.watch && std::ferror(stdout) == 0);
  return 0;
}

const CliCommand kStatus("status", "Show the job on one screen", [](CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  AddJobOption(app, options->job);
  AddJsonFlag(app, options->json);
  app.add_flag("--watch", options->watch, "Keep it up to date until Ctrl-C");
  app.add_option("--interval", options->interval,
                 "Seconds that rates are measured over (default 1). Adds them to --json")
      ->check(CLI::Range(0.05, 3600.0).description(""));
  return [options] { return Status(*options); };
});

}  // namespace
}  // namespace paceline

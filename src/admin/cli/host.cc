#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "admin/cli/command.h"
#include "admin/host/supervisor.h"
#include "admin/status/report.h"
#include "admin/status/status_screen.h"
#include "runtime/net/address.h"
#include "runtime/net/process.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  std::string name;
  bool check = false;
};

int Supervise(const Options& options) {
  BecomeNode("host");
  Supervisor supervisor(options.job, options.name);
  do {
    supervisor.Tend();
  } while (!WaitForStopSignal(RestartPace::kShortestPause));
  spdlog::info("stopping");
  if (supervisor.Stop()) return 0;
  throw Error("a node did not stop cleanly: see its lines above");
}

int Check(const Options& options) {
  Reporter reporter(options.job, Role::kWorker);
  const std::set<std::string> hosts = OwnHosts(reporter.job(), options.name);
  const Report report = reporter.Take();
  bool ready = true;
  for (const NodeReport& node : report.nodes) {
    if (!hosts.contains(ParseAddress(node.address).host)) continue;
    fmt::print("{}: {}\n", node.name, NameOf(node.state));
    ready = ready && (node.state == NodeState::kOk || node.state == NodeState::kRetired);
  }
  for (const std::string& warning : report.OtherWarnings())
    fmt::print("Warning: {}\n", Printable(warning));
  return ready ? 0 : 1;
}

const CliCommand kHost(
    "host", "Run and supervise all that the job file puts on this machine", [](CLI::App& app) {
      auto options = std::make_shared<Options>();
      AddJobOption(app, options->job);
      app.add_option("--name", options->name,
                     "This machine as the job file's addresses name it "
                     "(default: found by its name and addresses)");
      app.add_flag("--check", options->check,
                   "Start nothing, and succeed if all of its nodes are ok or retired");
      return [options] { return options->check ? Check(*options) : Supervise(*options); };
    });

}  // namespace
}  // namespace paceline

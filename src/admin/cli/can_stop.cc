#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/process/poll.h"
#include "admin/status/maintenance.h"

namespace paceline {
namespace {

// One look can miss a node that is busy, or fall between two coordinators.
constexpr Duration kSecondThoughts = 3s;

struct CanStopOptions : ActionOptions {
  std::vector<std::string> places;
  bool wait = false;
};

void RequireSightOfEtcd(const Report& report, const std::vector<std::string>& places) {
  for (const std::string& place : places) {
    if (report.ShowsEtcd() || std::ranges::count(report.nodes, place, &NodeSpec::name) > 0)
      continue;
    throw InvalidArgument(fmt::format(
        "this folder cannot tell whether etcd needs {}. Use the job's own folder or a host's, or "
        "name single replicas and coordinators",
        place));
  }
}

int CanStop(const CanStopOptions& options) {
  Reporter reporter(options.job, Role::kWorker);
  std::string cost;
  const auto harmless = [&] {
    Report report = reporter.Take();
    AddLinksOfEtcd(reporter.job(), report);
    const std::set<std::string> nodes = NodesThatStopWith(report, options.places);
    RequireSightOfEtcd(report, options.places);
    cost = CostOfStopping(report, nodes);
    return cost.empty();
  };
  const bool safe =
      PollUntil(harmless, options.wait ? FromSeconds(options.timeout) : kSecondThoughts);
  if (options.json) {
    PrintJson({{"can_stop", safe}, {"reason", cost}});
  } else {
    fmt::print("{}\n", safe ? "Yes: the job would go on." : "No: " + cost + ".");
  }
  return safe ? 0 : 1;
}

const CliCommand kCanStop(
    "can-stop", "Say whether the job would go on without some nodes", [](CLI::App& app) {
      auto options = std::make_shared<CanStopOptions>();
      options->timeout = 600;
      app.add_option("places", options->places, "Nodes, hosts or zones")->required();
      options->AddTo(app);
      app.add_flag("--wait", options->wait, "Wait until it would");
      return [options] { return CanStop(*options); };
    });

}  // namespace
}  // namespace paceline

#include <map>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/status_json.h"
#include "admin/status/status_wait.h"
#include "core/protocol/ledger/settings.h"
#include "runtime/config/settings.h"

namespace paceline {
namespace {

struct SetOptions : ActionOptions {
  std::vector<std::string> assignments;
};

std::string DescribeSettings() {
  const std::map<std::string, std::string> meanings = {
      {"min_workers", "Workers that must join before a new or restored job's first step."},
      {"window", "Steps that a worker may have pushed and not yet saved."},
      {"silent_timeout",
       "A silent worker is declared dead after this, if others wait for it outside lockstep, or "
       "in lockstep once its connection is lost. Half of it does if its process has ended, or it "
       "has just been given up before."},
      {"idle_timeout", "The same, in lockstep or if nobody waits."},
      {"stuck_timeout",
       "How long others wait for one step of a worker that still sends heartbeats,\n    "
       "or 20 usual steps if that is longer. Outside lockstep they often go on\n    "
       "sooner."},
      {"start_timeout", "The same, before the worker's first push, if its batch would be lost."},
      {"max_round_delay",
       "The longest that a pushed step waits to share a round. 0 runs rounds back to\n    "
       "back."},
      {"replace_timeout", "How long a replica may be away before a spare takes its place."},
      {"rounds_per_clock",
       "Without a quorum, a pushed step waits to share a round for the fleet's usual\n    "
       "step divided by this. Longer rounds spare links and disks, and make reads\n    "
       "older."},
      {"departed_kept", "Workers that have gone, and finished passes, that `status` lists."},
      {"quorum",
       "Under a bound, the least share of the fleet that must push before a worker\n    "
       "reads a dense table again. 0 waits for nobody."},
  };
  std::string text = "The settings, with their defaults. Times are in seconds.";
  for (const auto& [name, value] : ListSettings(DefaultSettings()))
    text += fmt::format("\n  {}={}\n    {}", name, value, meanings.at(name));
  return text;
}

int Set(const SetOptions& options) {
  pb::Command command;
  *command.mutable_configure() = ParseSettings(options.assignments);
  Operator connection(options.job, options.assignments.empty() ? Role::kWorker : Role::kOperator);
  const Version version =
      options.assignments.empty() ? 1 : options.Run(connection, command).version();
  const pb::Status status =
      WaitForStatus(connection, "the settings", FromSeconds(options.timeout),
                    [&](const pb::Status& now) { return now.version() >= version; });
  if (options.json) {
    PrintJson(SettingsJson(status.settings()));
    return 0;
  }
  for (const auto& [name, value] : ListSettings(status.settings()))
    fmt::print("{}={}\n", name, value);
  return 0;
}

const CliCommand kSet("set", "Change the running job's settings, and list them", [](CLI::App& app) {
  auto options = std::make_shared<SetOptions>();
  app.add_option("settings", options->assignments, "Such as stuck_timeout=30")
      ->type_name("NAME=VALUE");
  options->AddTo(app);
  app.footer(DescribeSettings);
  return [options] { return Set(*options); };
});

}  // namespace
}  // namespace paceline

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/status_json.h"
#include "admin/status/status_wait.h"
#include "runtime/config/settings.h"

namespace paceline {
namespace {

struct SetOptions : ActionOptions {
  std::vector<std::string> assignments;
};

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

const CliCommand kSet("set", "Change the running job's timeouts, and list them", [](CLI::App& app) {
  auto options = std::make_shared<SetOptions>();
  app.add_option("settings", options->assignments, "Such as stuck_timeout=30")
      ->type_name("NAME=VALUE");
  options->AddTo(app);
  return [options] { return Set(*options); };
});

}  // namespace
}  // namespace paceline

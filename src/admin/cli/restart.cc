#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/local_cluster/rolling_restart.h"

namespace paceline {
namespace {

int Restart(const ActionOptions& options) {
  std::vector<std::string> restarted;
  RestartInTurn(options.job, FromSeconds(options.timeout), [&](const std::string& name) {
    restarted.push_back(name);
    if (!options.json) fmt::print("restarted {}\n", name);
  });
  if (options.json) PrintJson({{"restarted", restarted}});
  return 0;
}

const CliCommand kRestart(
    "restart", "Restart a local cluster's nodes in turn, under load", [](CLI::App& app) {
      auto options = std::make_shared<ActionOptions>();
      options->timeout = 600;
      options->AddTo(app);
      app.add_flag("--rolling")->description("One node at a time")->required();
      return [options] { return Restart(*options); };
    });

}  // namespace
}  // namespace paceline

#include <fmt/format.h>

#include "admin/cli/command.h"
#include "admin/local_cluster/local_cluster.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  bool force = false;
  double timeout = ToSeconds(DownOptions().save_timeout);
};

int Down(const Options& options) {
  const std::string loss = LocalCluster::Open(options.job, {.owned = false})
                               .Down({options.force, FromSeconds(options.timeout)});
  if (loss.empty()) {
    fmt::print("{} is down. Its data is kept.\n", options.job);
  } else {
    fmt::print("{} is down, and may have lost data: {}.\n", options.job, loss);
  }
  return 0;
}

const CliCommand kDown("down", "Stop a local cluster and keep its data", [](CLI::App& app) {
  auto options = std::make_shared<Options>();
  AddJobOption(app, options->job);
  app.add_flag(
      "--force", options->force,
      "Stop a job in memory even if it cannot be saved, or take one from a machine that is gone");
  AddTimeoutOption(app, options->timeout);
  return [options] { return Down(*options); };
});

}  // namespace
}  // namespace paceline

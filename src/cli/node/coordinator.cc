#include "cli/command.h"
#include "cli/node/run_node.h"
#include "coordinator/coordinator_process.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  std::string name;
};

const CliCommand kCoordinator(kCoordinatorCommand, [](CLI::App& app) {
  auto options = std::make_shared<Options>();
  AddJobOption(app, options->job);
  app.add_option("--name", options->name, "Its name in the job file")->required();
  return [options] { return RunNode(options->job, options->name, RunCoordinator); };
});

}  // namespace
}  // namespace paceline

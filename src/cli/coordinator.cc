#include "cli/command.h"
#include "coordinator/coordinator_process.h"
#include "job/home.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  std::string name;
};

const CliCommand kCoordinator("coordinator", "Run one of a job's coordinators", [](CLI::App& app) {
  auto options = std::make_shared<Options>();
  AddJobOption(app, options->job);
  app.add_option("--name", options->name, "Its name in the job file")->required();
  return [options] {
    const Job job = LoadJob(options->job);
    const auto running = MarkAsRunning(job);
    RunCoordinator(job, options->name);
    return 0;
  };
});

}  // namespace
}  // namespace paceline

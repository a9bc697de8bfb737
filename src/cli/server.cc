#include <memory>

#include "cli/command.h"
#include "job/home.h"
#include "server/server.h"

namespace paceline {
namespace {

struct ServerOptions {
  std::string job;
  std::string name;
};

const CliCommand kServer("server", "Run one replica of a job", [](CLI::App& app) {
  auto options = std::make_shared<ServerOptions>();
  AddJobOption(app, options->job);
  app.add_option("--name", options->name, "This replica's name in the job file")->required();
  return [options] {
    const Job job = LoadJob(options->job);
    SecretFor(Role::kNode, job.credentials.secret);  // Refuses weaker ones before any file is made.
    const auto running = MarkAsRunning(job);
    RunServer(job, options->name);
    return 0;
  };
});

}  // namespace
}  // namespace paceline

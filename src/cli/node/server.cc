#include <memory>

#include "cli/command.h"
#include "cli/node/run_node.h"
#include "server/server.h"

namespace paceline {
namespace {

struct ServerOptions {
  std::string job;
  std::string name;
};

const CliCommand kServer(kServerCommand, [](CLI::App& app) {
  auto options = std::make_shared<ServerOptions>();
  AddJobOption(app, options->job);
  app.add_option("--name", options->name, "This replica's name in the job file")->required();
  return [options] { return RunNode(options->job, options->name, RunServer); };
});

}  // namespace
}  // namespace paceline

#include "admin/cli/action.h"
#include "admin/cli/output.h"

namespace paceline {
namespace {

struct EvictOptions : ActionOptions {
  std::string worker;
};

int Evict(const EvictOptions& options) {
  pb::Command command;
  command.set_evict(options.worker);
  Operator connection(options.job);
  const Version version = options.Run(connection, command).version();
  if (options.json) {
    PrintJson({{"version", version}});
  } else {
    fmt::print("Evicted at version {}. If its process takes another step, it rejoins.\n", version);
  }
  return 0;
}

const CliCommand kEvict("evict", "Declare a worker dead now", [](CLI::App& app) {
  auto options = std::make_shared<EvictOptions>();
  app.add_option("worker", options->worker, "The worker's name")->required();
  options->AddTo(app);
  return [options] { return Evict(*options); };
});

}  // namespace
}  // namespace paceline

#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "admin/cli/start_options.h"

namespace paceline {
namespace {

struct UpOptions {
  std::string job;
  ClusterShape shape;
  bool supervise = false;
  std::optional<double> checkpoint_every;
  double timeout = 120;
  bool json = false;
};

int Up(const UpOptions& options) {
  LocalCluster cluster = LocalCluster::Create(options.job, options.shape, {.owned = false});
  cluster.Up(FromSeconds(options.timeout));
  if (options.supervise) cluster.StartSupervisor();
  if (options.checkpoint_every) cluster.SetCheckpointSeconds(*options.checkpoint_every);
  StartCheckpointsIfDue(cluster);
  const auto shards = cluster.job().ShardNodes();
  if (options.json) {
    PrintJson({{"job", cluster.path()}, {"shards", shards.size()}, {"replicas", shards[0].size()}});
  } else {
    fmt::print("{} is up: {} x {} replicas, {} coordinators and etcd.\n", options.job,
               shards.size(), shards[0].size(), cluster.job().coordinators.size());
  }
  return 0;
}

const CliCommand kUp(
    "up", "Start a local cluster, or those of its nodes that are not running", [](CLI::App& app) {
      auto options = std::make_shared<UpOptions>();
      AddJobOption(app, options->job);
      AddShapeOptions(app, options->shape);
      app.add_flag("--supervise", options->supervise, "Restart nodes that die");
      app.add_option("--checkpoint-every", options->checkpoint_every,
                     "Keep three checkpoints in the job's folder, until `down` "
                     "(default: 600 in memory, else 0 for never)")
          ->type_name("SECONDS")
          ->check(CLI::Range(0.0, 1e9));
      AddTimeoutOption(app, options->timeout)
          ->description("Give up after this many seconds in which no replica reads its disk");
      AddJsonFlag(app, options->json);
      return [options] { return Up(*options); };
    });

}  // namespace
}  // namespace paceline

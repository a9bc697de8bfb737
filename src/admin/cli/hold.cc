// Behind Python's local_cluster(): a cluster that lasts until its input has a line or ends, or
// its owner does. A child that the owner has forked keeps the input open.
#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "admin/cli/start_options.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

struct HoldOptions {
  std::string folder;  // Empty for a temporary one.
  ClusterShape shape;
  double timeout = 120;
  pid_t owner = getppid();
};

void UpUntilReleased(LocalCluster& cluster, const HoldOptions& options) {
  const auto claim = cluster.ClaimNextServers();  // So that they end with it, as the others do.
  cluster.Up(FromSeconds(options.timeout));
  if (!options.folder.empty()) StartCheckpointsIfDue(cluster);
  PrintJson({{"job", cluster.path()}});
  std::fflush(stdout);
  constexpr int kMillisBetweenLooks = 200;
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  while (getppid() == options.owner && poll(&input, 1, kMillisBetweenLooks) <= 0) {
    try {
      if (cluster.FollowJobFile()) cluster.StartNextServers(/*has_claim=*/true);
    } catch (const Error& error) {
      fmt::print(stderr, "paceline: {}\n", error.what());
    }
  }
}

void HoldTemporary(const HoldOptions& options) {
  std::string name = fs::temp_directory_path() / "paceline-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) ThrowErrno("cannot make " + name);
  const absl::Cleanup remove = [&] {
    std::error_code ignored;
    fs::remove_all(name, ignored);
  };
  LocalCluster cluster = LocalCluster::Create(name, options.shape);
  UpUntilReleased(cluster, options);
}

// Its nodes are not owned, so that a job that cannot be saved at the end stays up.
void HoldKept(const HoldOptions& options) {
  LocalCluster cluster = LocalCluster::Create(options.folder, options.shape, {.owned = false});
  for (const LocalNode& node : cluster.nodes()) {
    if (!cluster.Pid(node.name)) continue;
    throw InvalidArgument(fmt::format("{} is running already: connect to it", options.folder));
  }
  try {
    UpUntilReleased(cluster, options);
  } catch (const std::exception&) {
    cluster.Down();
    throw;
  }
  cluster.Down();
}

const CliCommand kHold("hold", "", [](CLI::App& app) {
  auto options = std::make_shared<HoldOptions>();
  app.add_option("--folder", options->folder)->check(LocalPath());
  AddShapeOptions(app, options->shape);
  AddTimeoutOption(app, options->timeout);
  return [options] {
    std::signal(SIGPIPE,
                SIG_IGN);  // The caller may be gone, and the cluster must still be stopped.
    options->folder.empty() ? HoldTemporary(*options) : HoldKept(*options);
    return 0;
  };
});

}  // namespace
}  // namespace paceline

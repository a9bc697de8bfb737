#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <thread>

#include "cli/command.h"
#include "cluster/local_cluster.h"

namespace paceline {
namespace {

constexpr Duration kShortestPause = 250ms;
constexpr Duration kLongestPause = 30s;

// A node that keeps dying is restarted ever less often.
struct Backoff {
  Time last_start;
  Duration pause = kShortestPause;
};

void Revive(LocalCluster& cluster, const LocalNode& node, Backoff& backoff) {
  const Time now = std::chrono::steady_clock::now();
  if (now < backoff.last_start + backoff.pause || cluster.Pid(node.name)) return;
  const bool ran_a_while = now > backoff.last_start + 2 * kLongestPause;
  backoff = {now, ran_a_while ? kShortestPause : std::min(2 * backoff.pause, kLongestPause)};
  spdlog::warn("restarting {}, whose log ends: {}", node.name, LastLogLines(node, 1));
  try {
    cluster.Start(node.name);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

int Supervise(const std::string& job) {
  std::optional<LocalCluster> cluster;
  std::map<std::string, Backoff> backoffs;
  while (std::filesystem::exists(job)) {
    // A relative path follows a rename of the folder.
    if (!cluster || cluster->job().file != std::filesystem::absolute(job)) {
      cluster.emplace(LocalCluster::Open(job, {.owned = false}));
    }
    for (const LocalNode& node : cluster->nodes()) Revive(*cluster, node, backoffs[node.name]);
    std::this_thread::sleep_for(kShortestPause);
  }
  return 0;
}

// What `up --supervise` leaves running.
const CliCommand kSupervise("supervise", "", [](CLI::App& app) {
  auto job = std::make_shared<std::string>();
  AddJobOption(app, *job);
  return [job] { return Supervise(*job); };
});

}  // namespace
}  // namespace paceline

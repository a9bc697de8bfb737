#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "admin/cli/command.h"
#include "admin/local_cluster/local_cluster.h"
#include "admin/process/pid_file.h"
#include "admin/process/restart_pace.h"

namespace paceline {
namespace {

void Revive(LocalCluster& cluster, const LocalNode& node, RestartPace& pace) {
  if (!pace.IsDue() || cluster.Pid(node.name)) return;
  pace.NoteStart();
  spdlog::warn("restarting {}, whose log ends: {}", node.name, LastLogLines(node, 1));
  try {
    cluster.Start(node.name);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

// `command` is that of the last one that was seen running.
void ReviveCheckpoints(LocalCluster& cluster, std::vector<std::string>& command,
                       RestartPace& pace) {
  try {
    if (const std::optional<Process> running = cluster.Find(kCheckpointer)) {
      // One that is only starting still has the arguments of `up`, or none.
      auto arguments = running->Arguments();
      if (arguments.size() > 1 && arguments[1] == "checkpoint") command = std::move(arguments);
    } else if (!command.empty() && pace.IsDue()) {
      pace.NoteStart();
      cluster.ReviveCheckpoints(command);
    }
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

int Supervise(const std::string& job) {
  std::optional<LocalCluster> cluster;
  std::map<std::string, RestartPace> paces;
  std::vector<std::string> checkpoint_command;
  while (std::filesystem::exists(job)) {
    // A relative path follows a rename of the folder.
    if (!cluster || cluster->job().file != std::filesystem::absolute(job)) {
      cluster.emplace(LocalCluster::Open(job, {.owned = false}));
    }
    try {
      cluster->FollowJobFile();
    } catch (const Error& error) {
      spdlog::error("cannot follow the changed job file: {}", error.what());
    }
    for (const LocalNode& node : cluster->nodes()) Revive(*cluster, node, paces[node.name]);
    ReviveCheckpoints(*cluster, checkpoint_command, paces[std::string(kCheckpointer)]);
    std::this_thread::sleep_for(RestartPace::kShortestPause);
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

// The part of LocalCluster that starts a reshard's new servers, and removes its old ones.
#include <fcntl.h>

#include <algorithm>

#include "admin/local_cluster/local_cluster.h"
#include "admin/local_cluster/rescue.h"
#include "admin/process/pid_file.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStarter = "_starter";
constexpr std::string_view kRetired = ".retired-v1";  // It names the server's folder.

// What was set aside may be the only copy of another history, and is the operator's to delete.
void RemoveServersFolder(const fs::path& folder) {
  if (is_directory(symlink_status(folder))) {
    for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      if (!entry.filename().string().starts_with("set-aside-")) remove_all(entry);
    }
    if (!is_empty(folder)) return;
  }
  remove(folder);
}

}  // namespace

std::unique_ptr<File> LocalCluster::ClaimNextServers() const {
  MakeFolders();
  WritePrivateFile(RunFile(kStarter, ""), "");
  auto claim = std::make_unique<File>(RunFile(kStarter, ""), O_RDONLY);
  claim->Mark();
  return claim;
}

void LocalCluster::StartNextServers(bool has_claim) {
  const fs::path claim = RunFile(kStarter, "");
  if (!has_claim && exists(claim) && File(claim, O_RDONLY).IsMarkedByAnother()) return;
  for (const ServerSpec& server : job_.next_servers) Start(server.name);
}

void LocalCluster::MarkAsRetired(const std::vector<ServerSpec>& servers) const {
  MakeFolders();
  for (const ServerSpec& server : servers)
    WritePrivateFile(RunFile(server.name, kRetired),
                     RelativeIfBelow(server.data_dir, path()).string());
}

void LocalCluster::RemoveRetired(bool running_too) {
  const fs::path run = fs::path(path()) / "run";
  if (!exists(run)) return;
  for (const fs::path& mark : std::vector<fs::path>(fs::directory_iterator(run), {})) {
    const std::string name = mark.stem();
    if (mark.extension() != kRetired || std::ranges::count(nodes_, name, &LocalNode::name) > 0)
      continue;
    std::optional<Process> process = Find(name);
    if (process && !running_too) continue;
    if (process) process->Kill();
    // A folder elsewhere is the user's own, and may be that of a job which this one is a copy of.
    const fs::path data_dir = ReadFile(mark);
    if (!data_dir.empty() && data_dir.is_relative()) RemoveServersFolder(path() / data_dir);
    RemoveLinks(job_, name);
    remove(PidFile(job_, name));
    remove(mark);
  }
}

}  // namespace paceline

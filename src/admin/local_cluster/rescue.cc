#include "admin/local_cluster/rescue.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/ranges.h>

#include <csignal>
#include <map>

#include "admin/process/pid_file.h"
#include "admin/process/poll.h"
#include "core/base/wall_clock.h"
#include "runtime/config/files.h"
#include "runtime/storage/held_disk.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraft = "rescued.partial";

// By name, the paths through which they can still be read.
using OpenFiles = std::map<std::string, fs::path>;

// None if the process has no such folder open, as a spare that holds no shard.
std::optional<OpenFiles> OpenFilesIn(const fs::path& data_dir, const Process& process) {
  const fs::path own = fmt::format("/proc/{}", process.pid());
  const auto target_of = [](const fs::path& link) {
    std::error_code closed;
    return fs::path(
        std::string(absl::StripSuffix(read_symlink(link, closed).string(), " (deleted)")));
  };
  const fs::path folder = (target_of(own / "cwd") / data_dir).lexically_normal();
  std::optional<OpenFiles> files;
  for (const fs::path& link : fs::directory_iterator(own / "fd")) {
    const fs::path target = target_of(link);
    if (target != folder && target.parent_path() != folder) continue;
    if (!files) files.emplace();
    if (target != folder && (!target.has_extension() || target.extension() == ".log"))
      (*files)[target.filename()] = link;
  }
  return files;
}

void CopyToDraft(const OpenFiles& files, const fs::path& data_dir) {
  MakePrivateFolder(data_dir);
  remove_all(data_dir / kDraft);
  MakePrivateFolder(data_dir / kDraft);
  for (const auto& [name, link] : files) {
    copy_file(link, data_dir / kDraft / name);
    File(data_dir / kDraft / name, O_RDONLY).SyncData();
  }
}

// The copies may be a backup that somebody meant to go back to.
void AdoptDraft(const fs::path& data_dir) {
  const fs::path aside = data_dir / fmt::format("set-aside-copy-{}", UnixMillisNow());
  const auto move_files = [](const fs::path& from, const fs::path& to) {
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(from), {})) {
      if (is_regular_file(file)) Rename(file, to / file.filename());
    }
  };
  MakePrivateFolder(aside);
  move_files(data_dir, aside);
  move_files(data_dir / kDraft, data_dir);
  remove(data_dir / kDraft);
}

}  // namespace

void RescueDeletedFiles(const Job& job) {
  if (job.durability == Durability::kMemory) throw Error("its replicas keep no log");
  std::map<fs::path, OpenFiles> found;
  std::vector<std::string> lost;
  for (const ServerSpec& server : job.servers) {
    const fs::path data_dir = RelativeIfBelow(server.data_dir, job.file.parent_path());
    if (data_dir.is_absolute() || !exists(PidFile(job, server.name))) continue;
    std::optional<OpenFiles> files = OpenFiles();
    if (const std::optional<Process> process = FindLeftBehind(job, server.name)) {
      process->Signal(SIGSTOP);
      if (PollUntil([&] { return process->Paused(); }, 60s))
        files = OpenFilesIn(data_dir, *process);
    }
    if (files && files->contains(HeldDisk::kProof)) {
      found[server.data_dir] = *std::move(files);
    } else if (files || server.shard) {
      lost.push_back(server.name);
    }
  }
  if (2 * lost.size() >= job.ShardNodes().at(0).size()) {
    throw Error(fmt::format("the old files of {:.200} can no longer be read",
                            fmt::to_string(fmt::join(lost, ", "))));
  }
  try {
    for (const auto& [data_dir, files] : found) CopyToDraft(files, data_dir);
  } catch (const std::exception&) {
    for (const auto& [data_dir, files] : found) remove_all(data_dir / kDraft);
    throw;
  }
  for (const auto& [data_dir, files] : found) AdoptDraft(data_dir);
}

}  // namespace paceline

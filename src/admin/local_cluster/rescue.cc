#include "admin/local_cluster/rescue.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/ranges.h>

#include <csignal>
#include <map>

#include "admin/local_cluster/saving.h"
#include "admin/process/pid_file.h"
#include "admin/process/poll.h"
#include "core/base/wall_clock.h"
#include "runtime/config/files.h"
#include "runtime/config/home.h"
#include "runtime/config/rescue_notice.h"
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

// The servers whose linked files still have names in some job's folder.
std::vector<ServerSpec> LinkedElsewhere(const Job& job, const fs::path& links) {
  std::vector<ServerSpec> servers = job.ServersOfBothLayouts();
  std::erase_if(servers, [&](const ServerSpec& server) {
    const fs::path proof = links / server.name / HeldDisk::kProof;
    return !exists(proof) || hard_link_count(proof) == 1;
  });
  return servers;
}

// A backup that is put back in the job's own place is meant to go on from what it holds.
bool HasOrphanedLinks(const Job& job) {
  const fs::path links = RescueNotice(job).links();
  return is_directory(links) && HasOutlivedItsOriginal(job) && LinkedElsewhere(job, links).empty();
}

// What the server has rescued by itself. None if it held no shard, and empty if it left nothing.
std::optional<OpenFiles> RescuedFilesOf(const Job& job, const ServerSpec& server) {
  OpenFiles files;
  if (!HasRescuedFiles(job)) return files;
  const RescueNotice notice(job);
  fs::path folder = notice.place() / server.name;
  if (!exists(folder) && HasOrphanedLinks(job)) folder = notice.links() / server.name;
  if (!exists(folder)) return files;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (!file.filename().string().starts_with('_')) files[file.filename()] = file;
  }
  return files.empty() ? std::nullopt : std::optional(files);
}

void MakeDraft(const fs::path& data_dir) {
  MakePrivateFolder(data_dir);
  remove_all(data_dir / kDraft);
  MakePrivateFolder(data_dir / kDraft);
}

void CopyToDraft(const OpenFiles& files, const fs::path& data_dir) {
  MakeDraft(data_dir);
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

bool HasRescuedFiles(const Job& job) {
  return RescueNotice::IsPosted(job) &&
         (exists(RescueNotice(job).place()) || HasOrphanedLinks(job));
}

void RemoveRescuedFiles(const Job& job) {
  if (!HasRescuedFiles(job)) return;
  const fs::path place = RescueNotice(job).place();
  const fs::path links = RescueNotice(job).links();
  RescueNotice::Remove(job);  // First, so that half of them are never taken for all.
  remove_all(place);
  remove_all(links);
}

void RemoveLinks(const Job& job, const std::string& server) {
  if (!RescueNotice::IsPosted(job)) return;
  const fs::path links = RescueNotice(job).links();
  const auto is_own = [&](const ServerSpec& linked) {
    const fs::path proof = linked.data_dir / HeldDisk::kProof;
    return exists(proof) && equivalent(proof, links / linked.name / HeldDisk::kProof);
  };
  if (exists(links) && std::ranges::all_of(LinkedElsewhere(job, links), is_own))
    LinkedFiles::Discard(server.empty() ? links : links / server);
}

void RescueDeletedFiles(const Job& job) {
  std::map<fs::path, OpenFiles> found;
  std::vector<std::string> lost;
  for (const ServerSpec& server : job.ServersOfBothLayouts()) {
    const fs::path data_dir = RelativeIfBelow(server.data_dir, job.file.parent_path());
    if (data_dir.is_absolute() || !exists(PidFile(job, server.name))) continue;
    std::optional<OpenFiles> files = RescuedFilesOf(job, server);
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

void RescueMemory(const Job& job, Duration timeout) {
  std::vector<Process> coordinators;
  absl::Cleanup resume = [&] {
    for (const Process& coordinator : coordinators) coordinator.Signal(SIGCONT);
  };
  // Rounds end first, so that the servers all save one version.
  for (const NodeSpec& spec : job.coordinators) {
    std::optional<Process> process = FindLeftBehind(job, spec.name);
    if (!process) continue;
    coordinators.emplace_back(*process).Signal(SIGSTOP);
    if (!PollUntil([&] { return process->Paused() || !process->Running(); }, 60s))
      throw Error(spec.name + " does not pause");
  }
  std::map<std::string, Process> servers;
  std::map<std::string, fs::path> drafted;
  for (const ServerSpec& server : job.ServersOfBothLayouts()) {
    const std::optional<Process> process = FindLeftBehind(job, server.name);
    if (!process || !ReadSaveReport(process->pid())) continue;
    servers.emplace(server.name, *process);
    if (RelativeIfBelow(server.data_dir, job.file.parent_path()).is_absolute()) continue;
    MakeDraft(server.data_dir);
    if (!DirectNextSave(process->pid(), absolute(server.data_dir) / kDraft))
      throw Error(server.name + " is of an earlier release, which saves only in its own folder");
    drafted[server.name] = server.data_dir;
  }
  const Saves saves = SaveServers(std::move(servers), timeout);
  for (const auto& [name, data_dir] : drafted) {
    std::error_code still_written;
    if (saves.done.contains(name)) AdoptDraft(data_dir);
    remove_all(data_dir / kDraft, still_written);
  }
  saves.RequireNoFailure();
  if (const std::string missing = saves.WhatIsMissing(job); !missing.empty()) throw Error(missing);
  remove(UnsavedMark(job));
  std::move(resume).Cancel();
}

}  // namespace paceline

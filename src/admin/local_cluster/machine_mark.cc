#include "admin/local_cluster/machine_mark.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <asio/ip/host_name.hpp>

#include "admin/process/process.h"
#include "core/base/hash.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".machine-v1";

fs::path RunFolder(const Job& job) { return job.file.parent_path() / "run"; }

// Nobody but root can read it, so `mv` to another file system fails, names it and deletes nothing.
fs::path MoveGuard(const Job& job) {
  return job.file.parent_path() / "RUNNING-run-paceline-down-before-you-move-this";
}

// Where this is the same, locks show whether the job runs, also across containers.
std::string ReachOfLocks(const Job& job) {
  const std::string folder = FolderIdentity(RunFolder(job));
  return fmt::format("{} {}", BootId(), folder.substr(0, folder.find(':')));
}

std::vector<fs::path> MarksOf(const Job& job) {
  std::vector<fs::path> marks;
  std::error_code never_started;
  for (const fs::path& file : fs::directory_iterator(RunFolder(job), never_started)) {
    if (file.extension() == kExtension) marks.push_back(file);
  }
  return marks;
}

}  // namespace

void RequireNoOtherMachine(const Job& job) {
  for (const fs::path& file : MarksOf(job)) {
    const std::pair<std::string, std::string> mark =
        absl::StrSplit(ReadFile(file), absl::MaxSplits('\n', 1));
    const auto& [reach, host] = mark;
    if (host == asio::ip::host_name() || reach == ReachOfLocks(job)) continue;
    throw InvalidArgument(fmt::format(
        "{0} was started on the machine {1}, and may still run there. Run `paceline down` on {1}. "
        "If that machine is gone, or this folder is a copy, run `paceline down --force --job {0}`",
        job.file.parent_path().string(), host));
  }
}

// Of two that start at once, at least one sees the other's mark.
void MarkThisMachine(const Job& job) {
  MakePrivateFolder(RunFolder(job));
  const std::string text = fmt::format("{}\n{}", ReachOfLocks(job), asio::ip::host_name());
  const fs::path own = RunFolder(job) / fmt::format("{:016x}{}", HashOf(text), kExtension);
  if (!exists(own)) WritePrivateFile(own, text);
  const std::vector<fs::path> marks = MarksOf(job);
  RequireNoOtherMachine(job);
  for (const fs::path& file : marks) {
    if (file != own) remove(file);
  }
  if (!exists(MoveGuard(job))) WritePrivateFile(MoveGuard(job), "");
  permissions(MoveGuard(job), fs::perms::none);
}

bool HasMachineMark(const Job& job) { return !MarksOf(job).empty(); }

void RemoveMachineMarks(const Job& job) {
  for (const fs::path& file : MarksOf(job)) remove(file);
  remove(MoveGuard(job));
}

}  // namespace paceline

// The part of LocalCluster that keeps a copy of a folder apart from the original's job.
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/local_cluster/etcd_member.h"
#include "admin/local_cluster/local_cluster.h"
#include "admin/local_cluster/local_job.h"
#include "admin/local_cluster/machine_mark.h"
#include "admin/local_cluster/saving.h"
#include "admin/process/pid_file.h"
#include "runtime/config/files.h"
#include "runtime/config/home.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// After `cp -al`, both jobs would append to the same logs.
void BreakHardLinks(const fs::path& folder) {
  const std::vector<fs::path> files(fs::recursive_directory_iterator(folder), {});
  for (const fs::path& file : files) {
    if (!is_regular_file(file) || hard_link_count(file) == 1) continue;
    const fs::path draft = file.string() + ".partial";
    copy_file(file, draft, fs::copy_options::overwrite_existing);
    File(draft, O_RDONLY).Publish(file);
  }
}

}  // namespace

void LocalCluster::ClaimFolder() {
  RequireInSight(job_);
  RequireNoOtherMachine(job_);
  if (IsRunningFromItsFolder(job_)) return RecordHome(job_);
  const bool has_processes = std::ranges::any_of(
      nodes_, [&](const LocalNode& node) { return Find(node.name).has_value(); });
  if (has_processes) return RecordHome(job_);

  std::optional<std::string> taken = AddressHeldElsewhere(job_);
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (IsInUse(member.ListenAddress())) taken = member.ListenAddress();
  }
  const std::optional<fs::path> original = OriginalOf(job_);
  if (taken || original) {
    const std::string cause = original ? "is a copy of " + original->string()
                                       : fmt::format("has the address {}, which is in use", *taken);
    if (!exists(fs::path(path()) / "data")) {
      throw InvalidArgument(fmt::format("{} {}. It holds a job file, but no data", path(), cause));
    }
    if (IsAtHome(job_)) {
      throw InvalidArgument(fmt::format(
          "{0} {1} by another folder's job or another program. Stop that, or delete {0}/{2} to "
          "give this job new addresses and credentials",
          path(), cause, kHomeFileName));
    }
    SeparateFromOriginal();
    fmt::print(stderr, "{} {}. It is now a job of its own, with new addresses and a new secret.\n",
               path(), cause);
  }
  RecordHome(job_);
}

void LocalCluster::SeparateFromOriginal() {
  if (exists(UnsavedMark(job_))) {
    throw InvalidArgument(fmt::format(
        "{0} was copied while its job's data was only in memory. Copy it after `paceline down`, or "
        "restore {0}/checkpoints into a new job",
        path()));
  }
  for (const LocalNode& node : nodes_) {
    const fs::path data = weakly_canonical(node.data_dir);
    if (RelativeIfBelow(data, fs::canonical(path())).is_relative()) continue;
    throw InvalidArgument(
        fmt::format("{} is a copy, but shares {} with the original. Copy that into it too, as the "
                    "data_dir of {}",
                    path(), data.string(), node.name));
  }
  // etcd's data names its members' addresses. The replicas supply what its record held.
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    RemoveEtcdData(member);
    remove(RunFile(member.name, kStartedBefore));
    remove(PidFile(job_, member.name));
  }
  for (const ServerSpec& server : job_.ServersOfBothLayouts()) {
    if (exists(server.data_dir)) BreakHardLinks(server.data_dir);
  }
  GiveNewIdentity(job_);
}

}  // namespace paceline

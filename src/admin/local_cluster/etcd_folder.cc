#include "admin/local_cluster/etcd_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/config/files.h"

namespace paceline {

namespace fs = std::filesystem;

namespace {

// Either folder says that all of etcd's files must go. Without it, a crash could leave an older log
// file to be taken for the last.
constexpr const char* kDeleting = "deleting";
constexpr const char* kSettingAside = "setting-aside";

// A file with several names may be locked by the etcd of the folder that this one was copied from.
bool IsLocked(const fs::path& file) {
  try {
    return hard_link_count(file) == 1 && File(file, O_RDONLY).IsMarkedByAnother();
  } catch (const std::exception&) {
    return false;  // Etcd would not keep what cannot be opened.
  }
}

}  // namespace

RecordFloor EtcdFolder::Read() {
  const StoredStanding stored = Claim();
  const MemberFiles files = ReadMemberFiles(path_, job_id_);
  // Earlier releases did not name the job, but the keys do.
  if (stored.job_id.empty() && files.floor.record.empty() && !files.other_key.empty())
    Refuse(fmt::format("the data of another etcd, with the key {:?}", files.other_key));
  holds_more_ = files.damaged || (stored.job_id.empty() && !files.other_key.empty());
  if (!files.floor.record.empty()) return files.floor;
  return stored.job_id == job_id_ ? stored.floor : RecordFloor();
}

void EtcdFolder::RequireIdle() const {
  std::error_code no_log;
  for (const fs::path& file : fs::directory_iterator(path_ / "member" / "wal", no_log)) {
    if (file.extension() != ".wal" || !IsLocked(file)) continue;
    throw InvalidArgument(fmt::format(
        "an etcd that was not started from here still runs in {}. End its process: `pgrep -af "
        "paceline-etcd` lists it, unless it is in another container",
        path_.string()));
  }
}

void EtcdFolder::Clear(const RecordFloor& floor) {
  Claim();
  RequireIdle();
  WritePrivateFile(path_ / kStandingFile, ToString(StoredStanding{job_id_, floor}));
  if (!exists(path_ / "member")) return;
  OpenFolder(path_ / (std::exchange(holds_more_, false) ? kSettingAside : kDeleting));
  FinishClearing();
}

void EtcdFolder::FinishClearing() const {
  const bool is_kept = exists(path_ / kSettingAside);
  const fs::path unfinished = path_ / (is_kept ? kSettingAside : kDeleting);
  if (!exists(unfinished)) return;
  const fs::path files = path_ / "member";
  if (is_kept) {
    if (exists(files)) MoveFolder(files, unfinished);
    const fs::path aside = path_ / fmt::format("set-aside-{:x}", RandomId());
    Rename(unfinished, aside);
    spdlog::warn("not all of {} could be read. It is kept as {}", files.string(), aside.string());
    return;
  }
  for (const fs::path& folder : {files, unfinished}) {
    remove_all(folder);
    File::SyncFolder(path_);
  }
}

// The folder may have been replaced since the last call.
StoredStanding EtcdFolder::Claim() {
  MakePrivateFolder(path_);
  if (!lock_ || locked_identity_ != FolderIdentity(path_)) {
    auto lock = std::make_unique<File>(path_, O_RDONLY | O_DIRECTORY);
    if (!lock->TryLock()) Refuse("the data of an etcd member that another process keeps");
    locked_identity_ = FolderIdentity(path_);
    lock_ = std::move(lock);
  }
  const fs::path file = path_ / kStandingFile;
  StoredStanding stored = exists(file) ? ParseStanding(ReadFile(file)) : StoredStanding();
  if (stored.job_id.empty() || stored.job_id == job_id_ ||
      std::ranges::count(former_ids_, stored.job_id) > 0) {
    FinishClearing();
    return stored;
  }
  Refuse("the etcd data of the job " + stored.job_id);
}

void EtcdFolder::Refuse(const std::string& whose) {
  lock_.reset();  // Its owner may start later.
  throw InvalidArgument(
      fmt::format("{} holds {}. Give this job's member another data_dir", path_.string(), whose));
}

}  // namespace paceline

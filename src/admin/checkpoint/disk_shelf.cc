#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/notice.h"
#include "admin/checkpoint/shelf.h"
#include "admin/process/process.h"
#include "runtime/net/credentials.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWriterPrefix = "checkpoint-writer-";

fs::path DraftOf(const fs::path& folder) { return folder.string() + kDraftSuffix; }

// Up to release 0.8.0, a writer made the index's draft first.
bool IsOfAWriter(const fs::path& entry) {
  const std::string name = entry.filename();
  return name.starts_with(kWriterPrefix) || name == fmt::format("{}.partial", kIndexName);
}

fs::path NewWriterFolder(const fs::path& draft) {
  return draft / fmt::format("{}{:016x}", kWriterPrefix, RandomId());
}

std::vector<fs::path> EntriesOf(const fs::path& folder) {
  return {fs::directory_iterator(folder), {}};
}

// A writer's folder is made first and removed last, so it marks what a killed writer left.
bool IsUnused(const fs::path& folder) {
  if (!fs::is_directory(folder)) return !fs::exists(folder);
  const std::vector<fs::path> entries = EntriesOf(folder);
  const bool is_marked = std::ranges::any_of(entries, IsOfAWriter);
  return std::ranges::all_of(entries, [&](const fs::path& entry) {
    return entry.filename() == "lost+found" || IsOfAWriter(entry) ||
           (IsShardFile(entry.filename()) && is_marked);
  });
}

void RequireUnused(const fs::path& folder) {
  if (!IsUnused(folder)) RefuseUsedFolder(folder);
}

File OpenDraft(const fs::path& folder) {
  RequireUnused(folder);
  return OpenFolder(fs::exists(folder) ? folder : DraftOf(folder));
}

// On its own machine, the lock tells whether such a rollback still runs.
std::string RollbackWithLockHere() { return fmt::format("{}-{}", Notice::kRollback, BootId()); }

bool IsHeldWithoutLock(const fs::path& folder) {
  const std::vector<fs::path> ended = Notice::Find(folder, RollbackWithLockHere());
  for (const fs::path& notice : Notice::Find(folder, Notice::kRollback)) {
    if (std::ranges::count(ended, notice) > 0) continue;
    spdlog::warn("{} stays, since a rollback is loading it. If that has died, remove {}",
                 folder.string(), notice.string());
    return true;
  }
  return false;
}

// Only warns if it cannot. On NFS, a folder cannot go while one of its files is open.
void RemoveIfPossible(const fs::path& draft) {
  std::error_code error;
  fs::remove_all(draft, error);
  if (error) spdlog::warn("{} stays until the next rotation: {}", draft.string(), error.message());
}

// A lock may not reach other machines, so each writer has a folder of its own, and takes away those
// of earlier ones. A new folder is built inside FOLDER.partial and renamed. One that exists may be
// a mount point, which nothing can be renamed onto, so the files are moved into it, the index last.
class DraftOnDisk final : public CheckpointDraft {
 public:
  explicit DraftOnDisk(fs::path folder)
      : folder_(std::move(folder)),
        draft_(OpenDraft(folder_)),
        own_(NewWriterFolder(draft_.path())) {
    draft_.ClaimAsDraftOf(folder_);
    OpenFolder(own_);
    absl::Cleanup withdraw = [this] { Withdraw(); };
    DisplaceOthers();
    RequireUnused(folder_);  // Another writer may have finished before that.
    for (const fs::path& entry : EntriesOf(draft_.path())) {
      if (IsShardFile(entry.filename())) fs::remove(entry);
    }
    std::move(withdraw).Cancel();
  }

  ~DraftOnDisk() override { Withdraw(); }

  Location folder() const override { return own_; }

  void RequireNotDisplaced() const override {
    if (fs::exists(own_)) return;
    throw InvalidArgument(
        fmt::format("another process is writing {}, or its draft was removed", folder_.string()));
  }

  void Publish(const Payload& index) override {
    {
      const std::unique_ptr<PieceWriter> file = OpenIndexFile(own_);
      file->Append(index);
      file->Finish();
    }
    if (!InPlace()) return Rename(own_, folder_);
    half_moved_ = true;
    for (const fs::path& entry : EntriesOf(own_)) {
      if (IsShardFile(entry.filename())) Rename(entry, folder_ / entry.filename());
    }
    Rename(own_ / kIndexName, folder_ / kIndexName);
    half_moved_ = false;
  }

 private:
  bool InPlace() const { return draft_.path() == folder_; }

  // The rename takes all of a writer's files from it at once, so it can publish none.
  void DisplaceOthers() const {
    for (const fs::path& entry : EntriesOf(draft_.path())) {
      if (!IsOfAWriter(entry) || entry == own_) continue;
      const fs::path taken = NewWriterFolder(draft_.path());
      Rename(entry, taken);
      std::error_code still_open;
      fs::remove_all(taken, still_open);
    }
  }

  void Withdraw() const {
    if (half_moved_) return;
    std::error_code ignored;
    fs::remove_all(own_, ignored);
    if (!InPlace()) fs::remove(draft_.path(), ignored);
  }

  const fs::path folder_;
  const File draft_;  // Holds the lock.
  const fs::path own_;
  bool half_moved_ = false;  // Its folder then stays, to mark the moved files as left over.
};

class OnDisk final : public Shelf {
 public:
  std::unique_ptr<CheckpointDraft> Begin(const Location& folder) const override {
    return std::make_unique<DraftOnDisk>(folder.path());
  }

  // Drafts have another name.
  bool IsDraft(const Location& /*folder*/) const override { return false; }

  void RemoveDraft(const Location& folder) const override {
    RemoveIfPossible(DraftOf(folder.path()));
    RemoveIfPossible(folder.WithSuffix(kClaimSuffix).path());
  }

  void RemoveLeftOvers(const Location& series) const override {
    std::ranges::for_each(Notice::LeftOverIn(series.path()), RemoveIfPossible);
  }

  std::shared_ptr<const void> Hold(const Location& folder) const override {
    auto index = std::make_shared<const File>(folder.path() / kIndexName, O_RDONLY);
    return index->Hold() ? index : nullptr;
  }

  std::shared_ptr<const void> HoldForRollback(const Location& location,
                                              bool is_locked) const override {
    const fs::path folder = canonical(location.path());
    if (!IsNameInSeries(folder.filename().string())) return nullptr;
    std::unique_ptr<Notice> notice;
    try {
      notice =
          std::make_unique<Notice>(folder, is_locked ? RollbackWithLockHere() : Notice::kRollback);
    } catch (const fs::filesystem_error& error) {
      if (is_locked) return nullptr;
      RefuseCheckpoint(folder, fmt::format("can neither be locked nor marked as in use ({}), so a "
                                           "rotation might remove it. Roll back to a copy of it",
                                           error.code().message()));
    }
    for (const fs::path& removal : Notice::Find(folder, Notice::kRemoval)) {
      RefuseCheckpoint(folder,
                       fmt::format("is being rotated away. If that command has died, remove {}",
                                   removal.string()));
    }
    return notice;
  }

  void RemoveUnlessHeld(const Location& location,
                        const std::function<bool()>& is_needed) const override {
    const fs::path& folder = location.path();
    std::optional<Notice> removal;
    {
      const File index(folder / kIndexName, O_RDWR);
      if (!index.ExcludeHolders()) return;
      removal.emplace(folder, Notice::kRemoval);
      if (IsHeldWithoutLock(folder) || is_needed()) return removal.reset();
      // With its index, what a kill leaves is removed by the next rotation.
      if (is_symlink(folder)) {
        fs::remove(folder);
      } else {
        MoveFolder(folder, removal->path(), kIndexName);
      }
    }
    RemoveIfPossible(removal->path());
  }

  bool MoveUnlessHeld(const Location& from, const Location& to,
                      const std::function<bool()>& is_needed) const override {
    const File index(from.path() / kIndexName, O_RDWR);
    if (!index.ExcludeHolders()) return false;
    const Notice removal(from.path(), Notice::kRemoval);
    if (IsHeldWithoutLock(from.path()) || is_needed()) return false;
    MoveFolder(from.path(), to.path(), kIndexName);
    return true;
  }
};

}  // namespace

const Shelf& DiskShelf() {
  static const OnDisk kShelf;
  return kShelf;
}

}  // namespace paceline

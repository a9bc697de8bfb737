#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/shelf.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

fs::path DraftOf(const fs::path& folder) { return folder.string() + kDraftSuffix; }

// The index's draft is made first and removed last, so it marks what a killed writer left.
bool IsUnused(const fs::path& folder) {
  if (!fs::is_directory(folder)) return !fs::exists(folder);
  const fs::path mark = DraftOf(folder / kIndexName);
  return std::ranges::all_of(fs::directory_iterator(folder), [&](const fs::path& entry) {
    return entry.filename() == "lost+found" || entry == mark ||
           (IsShardFile(entry.filename()) && fs::exists(mark));
  });
}

void RequireUnused(const fs::path& folder) {
  if (!IsUnused(folder)) RefuseUsedFolder(folder);
}

File OpenDraft(const fs::path& folder) {
  RequireUnused(folder);
  return OpenFolder(fs::exists(folder) ? folder : DraftOf(folder));
}

void RemoveShardFiles(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (IsShardFile(entry.filename())) fs::remove(entry, ignored);
  }
}

// A new folder is built as FOLDER.partial and renamed. One that exists may be a mount point, which
// nothing can be renamed onto, so it is filled in place, and counts once it has its index.
class DraftOnDisk final : public CheckpointDraft {
 public:
  explicit DraftOnDisk(fs::path folder) : folder_(std::move(folder)), draft_(OpenDraft(folder_)) {
    draft_.ClaimAsDraftOf(folder_);
    RequireUnused(folder_);  // Another writer may have finished before the claim.
    RemoveShardFiles(draft_.path());
    index_ = OpenIndexFile(draft_.path());
  }

  ~DraftOnDisk() override {
    if (published_) return;
    std::error_code ignored;
    fs::remove(draft_.path() / kIndexName, ignored);
    RemoveShardFiles(draft_.path());
    index_.reset();
    if (!InPlace()) fs::remove(draft_.path(), ignored);
  }

  Location folder() const override { return draft_.path(); }

  void Publish(const Payload& index) override {
    index_->Append(index);
    index_->Finish();
    if (!InPlace()) Rename(draft_.path(), folder_);
    published_ = true;
  }

 private:
  bool InPlace() const { return draft_.path() == folder_; }

  const fs::path folder_;
  const File draft_;  // Holds the lock.
  std::unique_ptr<PieceWriter> index_;
  bool published_ = false;
};

class OnDisk final : public Shelf {
 public:
  std::unique_ptr<CheckpointDraft> Begin(const Location& folder) const override {
    return std::make_unique<DraftOnDisk>(folder.path());
  }

  // Drafts have another name.
  bool IsDraft(const Location& /*folder*/) const override { return false; }

  void RemoveDraft(const Location& folder) const override {
    fs::remove_all(DraftOf(folder.path()));
    fs::remove_all(folder.WithSuffix(kClaimSuffix).path());
  }

  std::shared_ptr<const void> Hold(const Location& folder) const override {
    auto index = std::make_shared<const File>(folder.path() / kIndexName, O_RDONLY);
    index->Hold();
    return index;
  }

  void RemoveUnlessHeld(const Location& folder,
                        const std::function<bool()>& is_needed) const override {
    const File index(folder.path() / kIndexName, O_RDWR);
    if (!index.ExcludeHolders() || is_needed()) return;
    // What a kill leaves is then a draft, and not half a checkpoint.
    const fs::path draft = DraftOf(folder.path());
    fs::remove_all(draft);
    Rename(folder.path(), draft);
    fs::remove_all(draft);
  }

  void Move(const Location& from, const Location& to) const override {
    Rename(from.path(), to.path());
  }
};

}  // namespace

const Shelf& DiskShelf() {
  static const OnDisk kShelf;
  return kShelf;
}

}  // namespace paceline

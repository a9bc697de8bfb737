// A checkpoint in a bucket counts once it has its index, which is written last and removed first.
// Whoever writes or removes one holds a claim beside it meanwhile. So a folder with a claim and no
// index is a draft, and one with neither is a damaged checkpoint.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/checkpoint/bucket_notice.h"
#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/shelf.h"
#include "paceline/errors.h"
#include "runtime/locations/s3_bucket.h"

namespace paceline {
namespace {

constexpr std::string_view kReader = ".reader-";
constexpr std::string_view kRollback = ".rollback-";
constexpr std::string_view kRemoval = ".removal-";

Location WithoutSlash(const Location& folder) {
  return folder.name().empty() ? folder.Parent() : folder;
}

Location ClaimOf(const Location& folder) { return folder.WithSuffix(kClaimSuffix); }

void Remove(const Location& object) { object.bucket()->Remove(object.key()); }

void RemoveShardFiles(const Location& folder) {
  for (const std::string& name : folder.List()) {
    if (IsShardFile(name)) Remove(folder / name);
  }
}

void RemoveWhole(const Location& folder) {
  // A claim that is there already serves as well: its writer has finished, or has been killed.
  folder.bucket()->Claim(ClaimOf(folder).key());
  Remove(folder / kIndexName);
  RemoveShardFiles(folder);
  Remove(ClaimOf(folder));
}

// Call it with the notice of a removal up.
bool IsHeld(const Location& folder) {
  if (const std::optional<Location> rollback = NoticeInBucket::Find(folder, kRollback)) {
    spdlog::warn("{} stays, since a rollback is loading it. If that has died, remove {}",
                 folder.string(), rollback->string());
    return true;
  }
  return NoticeInBucket::Find(folder, kReader).has_value();
}

std::string ClaimUnused(const Location& folder) {
  if (Checkpoint::IsAt(folder) || folder.IsFile()) RefuseUsedFolder(folder);
  const Location claim = ClaimOf(folder);
  // A claim would make a damaged checkpoint look like a draft.
  if (!folder.List().empty() && !claim.IsFile()) RefuseUsedFolder(folder);
  const std::optional<std::string> mark = claim.bucket()->Claim(claim.key());
  if (!mark) {
    throw InvalidArgument(
        fmt::format("another process is writing {}. If it has died, remove that folder and {}",
                    folder.string(), claim.string()));
  }
  if (folder.List().empty()) return *mark;
  Remove(claim);  // Another writer has finished just before it.
  RefuseUsedFolder(folder);
}

class DraftInBucket final : public CheckpointDraft {
 public:
  explicit DraftInBucket(Location folder)
      : folder_(std::move(folder)), mark_(ClaimUnused(folder_)) {}

  ~DraftInBucket() override {
    // An index whose upload seemed to fail may arrive all the same, and needs its shards then.
    if (stage_ == Stage::kSendingIndex) return;
    try {
      // A rotation may have taken it for dead, and cleared the folder before its last shard came.
      const bool is_overtaken = !HoldsClaim();
      if (is_overtaken && (stage_ != Stage::kSendingShards || !ClaimAgain())) return;
      if (stage_ == Stage::kSendingShards && !Checkpoint::IsAt(folder_)) RemoveShardFiles(folder_);
      // Without it, a shard that arrives late would make the series' newest a damaged checkpoint.
      if (stage_ == Stage::kSendingShards && !is_overtaken && IsNameInSeries(folder_.name()) &&
          folder_.bucket()->has_stray_writes())
        return;
      Remove(ClaimOf(folder_));
    } catch (const std::exception& error) {
      spdlog::warn("{} is left behind: {}", ClaimOf(folder_).string(), error.what());
    }
  }

  Location folder() const override { return folder_; }

  void Publish(const Payload& index) override {
    if (!HoldsClaim()) {
      throw Error(fmt::format("{} is not saved: {} was removed while it was written",
                              folder_.string(), ClaimOf(folder_).string()));
    }
    stage_ = Stage::kSendingIndex;
    const std::unique_ptr<PieceWriter> file = OpenIndexFile(folder_);
    file->Append(index);
    file->Finish();
    stage_ = Stage::kPublished;
  }

 private:
  enum class Stage : uint8_t { kSendingShards, kSendingIndex, kPublished };

  bool HoldsClaim() const { return folder_.bucket()->Holds(ClaimOf(folder_).key(), mark_); }
  bool ClaimAgain() const { return folder_.bucket()->Claim(ClaimOf(folder_).key()).has_value(); }

  const Location folder_;
  const std::string mark_;
  Stage stage_ = Stage::kSendingShards;
};

class InBucket final : public Shelf {
 public:
  std::unique_ptr<CheckpointDraft> Begin(const Location& folder) const override {
    return std::make_unique<DraftInBucket>(folder);
  }

  bool IsDraft(const Location& folder) const override { return !Checkpoint::IsAt(folder); }

  void RemoveDraft(const Location& folder) const override {
    if (!ClaimOf(folder).IsFile()) return;
    // Its writer may only be slow. With its claim overwritten, it will send no index.
    ClaimOf(folder).Create()->Publish(0);
    if (IsDraft(folder)) RemoveShardFiles(folder);
    Remove(ClaimOf(folder));
  }

  std::shared_ptr<const void> Hold(const Location& given) const override {
    const Location folder = WithoutSlash(given);
    return IsNameInSeries(folder.name()) ? NoticeInBucket::IfPossible(folder, kReader) : nullptr;
  }

  std::shared_ptr<const void> HoldForRollback(const Location& given,
                                              bool /*is_locked*/) const override {
    const Location folder = WithoutSlash(given);
    if (!IsNameInSeries(folder.name())) return nullptr;
    auto notice = std::make_shared<const NoticeInBucket>(folder, kRollback);
    if (const std::optional<Location> removal = NoticeInBucket::Find(folder, kRemoval)) {
      RefuseCheckpoint(folder,
                       fmt::format("is being rotated away. If that command has died, remove {}",
                                   removal->string()));
    }
    return notice;
  }

  void RemoveUnlessHeld(const Location& folder,
                        const std::function<bool()>& is_needed) const override {
    const NoticeInBucket removal(folder, kRemoval);
    if (!IsHeld(folder) && !is_needed()) RemoveWhole(folder);
  }

  void RemoveLeftOvers(const Location& series) const override {
    for (const std::string& name : series.List()) {
      const size_t end = std::min({name.find(kReader), name.find(kRollback), name.find(kRemoval)});
      if (!name.starts_with(kSeriesPrefix) || end == std::string::npos) continue;
      if (!Checkpoint::IsAt(series / name.substr(0, end))) Remove(series / name);
    }
  }

  bool MoveUnlessHeld(const Location& from, const Location& to,
                      const std::function<bool()>& is_needed) const override {
    const NoticeInBucket removal(from, kRemoval);
    if (IsHeld(from) || is_needed()) return false;
    const auto copy = [&](const std::string& name) {
      const std::unique_ptr<ReadableFile> file = (from / name).Open();
      to.bucket()->CopyIn(*file, (to / name).key())->Publish(file->Size());
    };
    // It is there already if an earlier move was cut off after the copy.
    const std::optional<Checkpoint> there = Checkpoint::TryOpen(to);
    if (there && there->id() != Checkpoint(from).id()) RefuseUsedFolder(to);
    for (const std::string& name : from.List()) {
      if (IsShardFile(name)) copy(name);
    }
    copy(kIndexName);
    RemoveWhole(from);
    return true;
  }
};

}  // namespace

const Shelf& BucketShelf() {
  static const InBucket kShelf;
  return kShelf;
}

}  // namespace paceline

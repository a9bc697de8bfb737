#include "admin/checkpoint/checkpoint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "admin/process/process.h"
#include "core/model/block_layout.h"
#include "core/model/section_shape.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/wire/message.h"

namespace paceline {

namespace fs = std::filesystem;

namespace {

// A shared layer may hold the same bits from when the table was kept in other blocks.
Section Fitted(Section section, const pb::TableSpec& spec, ShardIndex shard,
               const fs::path& folder) {
  if (section.kind == SectionKind::kDense || section.kind == SectionKind::kBlockState) {
    section.layout = LayoutMarkOf(spec);
  }
  try {
    CheckSectionShape(section, spec, shard, SectionUse::kUpload);
  } catch (const InvalidArgument& error) {
    RefuseCheckpoint(ShardFile(folder, shard.index),
                     fmt::format("{}: {}", kForeignFile, error.what()));
  }
  return section;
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

}  // namespace

Checkpoint::Checkpoint(fs::path folder) : folder_(std::move(folder)) {
  const fs::path file = folder_ / kIndexName;
  Payload contents;
  id_ = ReadWhole(file, [&](const Payload& piece) { contents = piece; }) | 1;
  if (contents.size() != 1 ||
      RecordReader(file).ReadHeader(kCheckpointFormat).value().kind != kIndexKind) {
    RefuseCheckpoint(file, "is no checkpoint's index");
  }
  index_ = Parse<pb::CheckpointIndex>(contents[0]);
  catalog_ = Ledger(ledger()).catalog();
}

bool Checkpoint::IsAt(const fs::path& folder) { return fs::exists(folder / kIndexName); }

std::optional<Checkpoint> Checkpoint::TryOpen(const fs::path& folder) {
  try {
    return Checkpoint(folder);
  } catch (const Error&) {
    return std::nullopt;
  }
}

void Checkpoint::Hold() {
  hold_ = std::make_shared<const File>(folder_ / kIndexName, O_RDONLY);
  if (!hold_->Hold()) hold_.reset();
}

std::unique_ptr<Notice> Checkpoint::HoldForRollback() const {
  const fs::path folder = canonical(folder_);
  if (!folder.filename().string().starts_with(kSeriesPrefix)) return nullptr;
  std::unique_ptr<Notice> notice;
  try {
    notice = std::make_unique<Notice>(folder, hold_ ? RollbackWithLockHere() : Notice::kRollback);
  } catch (const fs::filesystem_error& error) {
    if (hold_) return nullptr;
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

void Checkpoint::RemoveUnlessHeld(const fs::path& folder, const std::function<bool()>& is_needed) {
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
  RemoveDraft(removal->path());
}

void Checkpoint::RemoveDraft(const fs::path& draft) {
  std::error_code error;
  fs::remove_all(draft, error);
  if (error) spdlog::warn("{} stays until the next rotation: {}", draft.string(), error.message());
}

ShardFiles Checkpoint::FilesOf(uint32_t shard) const {
  const auto at = static_cast<int>(shard);
  ShardFiles files{folder_, {shard, shards()}, {index_.shard_checksums(at)}};
  if (at < index_.shared_size()) {
    std::ranges::copy(index_.shared(at).checksums(), std::back_inserter(files.checksums));
  }
  return files;
}

uint64_t Checkpoint::Size() const {
  uint64_t bytes = fs::file_size(folder_ / kIndexName);
  for (uint32_t shard = 0; shard < shards(); ++shard) bytes += FilesOf(shard).Size();
  return bytes;
}

void Checkpoint::ForEachSection(const VisitSection& visit,
                                const VisitSection& visit_archive) const {
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    FilesOf(shard).ForEachSection([&](const Section& section) {
      if (const auto table = catalog_.find(section.table); table != catalog_.end()) {
        visit(Fitted(section, table->second, {shard, shards()}, folder_));
      } else if (section.table != ArchiveTable()) {
        RefuseCheckpoint(ShardFile(folder_, shard), kForeignFile);
      } else if (visit_archive) {
        visit_archive(section);
      }
    });
  }
}

void Checkpoint::Verify() const {
  ForEachSection([](const Section&) {});
}

}  // namespace paceline

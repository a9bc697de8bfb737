#include "admin/checkpoint/writer.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/checkpoint/checkpoint.h"
#include "core/protocol/wire/message.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

fs::path WholePath(const fs::path& folder) {
  if (folder.empty()) throw InvalidArgument("no folder was named for the checkpoint");
  const fs::path whole = fs::weakly_canonical(fs::absolute(folder));
  return whole.has_filename() ? whole : whole.parent_path();
}

// The index's draft is made first and removed last, so it marks what a killed writer left.
bool IsUnused(const fs::path& folder) {
  if (!fs::is_directory(folder)) return !fs::exists(folder);
  const fs::path mark = folder / fmt::format("{}.partial", kIndexName);
  return std::ranges::all_of(fs::directory_iterator(folder), [&](const fs::path& entry) {
    return entry.filename() == "lost+found" || entry == mark ||
           (IsShardFile(entry) && fs::exists(mark));
  });
}

void RequireUnused(const fs::path& folder) {
  if (IsUnused(folder)) return;
  throw InvalidArgument(fmt::format("{} exists already. Name a new folder", folder.string()));
}

File OpenDraft(const fs::path& folder) {
  RequireUnused(folder);
  return OpenFolder(fs::exists(folder) ? folder : fs::path(folder.string() + ".partial"));
}

void RemoveShardFiles(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (IsShardFile(entry)) fs::remove(entry, ignored);
  }
}

}  // namespace

CheckpointWriter::CheckpointWriter(const fs::path& folder)
    : folder_(WholePath(folder)), draft_(OpenDraft(folder_)) {
  draft_.ClaimAsDraftOf(folder);
  RequireUnused(folder_);  // Another writer may have finished before the claim.
  RemoveShardFiles(draft_.path());
  index_ = std::make_unique<PieceWriter>(
      draft_.path() / kIndexName,
      FileHeader{.kind = kIndexKind, .version = kCheckpointFormat.version});
}

CheckpointWriter::~CheckpointWriter() {
  if (finished_) return;
  std::error_code ignored;
  fs::remove(draft_.path() / kIndexName, ignored);
  RemoveShardFiles(draft_.path());
  index_.reset();
  if (!InPlace()) fs::remove(draft_.path(), ignored);
}

Checkpoint CheckpointWriter::Finish(const pb::CheckpointIndex& index) {
  index_->Append({Serialize(index)});
  index_->Finish();
  if (!InPlace()) Rename(draft_.path(), folder_);
  finished_ = true;
  return Checkpoint(folder_);
}

}  // namespace paceline

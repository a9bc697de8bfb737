#include "admin/checkpoint/writer.h"

#include <fmt/core.h>

#include <absl/cleanup/cleanup.h>
#include <algorithm>
#include <vector>

#include "admin/checkpoint/checkpoint.h"
#include "core/protocol/wire/message.h"
#include "runtime/net/credentials.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWriterPrefix = "checkpoint-writer-";

fs::path WholePath(const fs::path& folder) {
  if (folder.empty()) throw InvalidArgument("no folder was named for the checkpoint");
  const fs::path whole = fs::weakly_canonical(fs::absolute(folder));
  return whole.has_filename() ? whole : whole.parent_path();
}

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
           (IsShardFile(entry) && is_marked);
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

}  // namespace

CheckpointWriter::CheckpointWriter(const fs::path& folder)
    : folder_(WholePath(folder)), draft_(OpenDraft(folder_)), own_(NewWriterFolder(draft_.path())) {
  draft_.ClaimAsDraftOf(folder);
  OpenFolder(own_);
  absl::Cleanup withdraw = [this] { Withdraw(); };
  DisplaceOthers();
  RequireUnused(folder_);  // Another writer may have finished before that.
  for (const fs::path& entry : EntriesOf(draft_.path())) {
    if (IsShardFile(entry)) fs::remove(entry);
  }
  std::move(withdraw).Cancel();
}

CheckpointWriter::~CheckpointWriter() { Withdraw(); }

// The rename takes all of a writer's files from it at once, so it can publish none.
void CheckpointWriter::DisplaceOthers() const {
  for (const fs::path& entry : EntriesOf(draft_.path())) {
    if (!IsOfAWriter(entry) || entry == own_) continue;
    const fs::path taken = NewWriterFolder(draft_.path());
    Rename(entry, taken);
    std::error_code still_open;
    fs::remove_all(taken, still_open);
  }
}

void CheckpointWriter::Withdraw() const {
  if (half_moved_) return;
  std::error_code ignored;
  fs::remove_all(own_, ignored);
  if (!InPlace()) fs::remove(draft_.path(), ignored);
}

void CheckpointWriter::RequireNotDisplaced() const {
  if (fs::exists(own_)) return;
  throw InvalidArgument(
      fmt::format("another process is writing {}, or its draft was removed", folder_.string()));
}

Checkpoint CheckpointWriter::Finish(const pb::CheckpointIndex& index) {
  {
    PieceWriter file(own_ / kIndexName, {.kind = kIndexKind, .version = kCheckpointFormat.version});
    file.Append({Serialize(index)});
    file.Finish();
  }
  if (InPlace()) {
    half_moved_ = true;
    for (const fs::path& entry : EntriesOf(own_)) {
      if (IsShardFile(entry)) Rename(entry, folder_ / entry.filename());
    }
    Rename(own_ / kIndexName, folder_ / kIndexName);
    half_moved_ = false;
  } else {
    Rename(own_, folder_);
  }
  return Checkpoint(folder_);
}

}  // namespace paceline

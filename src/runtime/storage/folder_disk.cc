#include "runtime/storage/folder_disk.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/storage/piece_file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIdentityName = "identity";
constexpr const char* kDamagedSuffix = ".damaged";

std::string OwnerName(std::string_view job_id, ShardIndex shard) {
  return fmt::format("shard {} of {} in job {}", shard.index, shard.count, job_id);
}

// A wrong job file has every replica say this at once, so it never advises giving up a folder.
std::string Remedy(const std::string& owner, uint32_t shards,
                   const std::vector<std::string>& job_ids) {
  const std::vector<std::string> words = absl::StrSplit(owner, absl::MaxSplits(' ', 6));
  if (words.size() != 7 || std::ranges::find(job_ids, words[6]) == job_ids.end()) {
    return "Keep the folder. If the job file's `id` was changed or another disk is mounted, put "
           "that back. If this is a new job, give it another `data_dir`";
  }
  if (words[3] == std::to_string(shards)) {
    return "Keep the folder, and put back this server's `shard` and `data_dir` in the job file, "
           "or its own disk";
  }
  return fmt::format(
      "The job was made with {} shards, and its file now lists {}. Keep the folder, stop the job, "
      "and put back the file's earlier `[[server]]` entries. For another number of shards, then "
      "take a checkpoint and restore it into a new job",
      words[3], shards);
}

// None if the file is missing or too damaged to tell. The first of `job_ids` is the job's own.
std::optional<FileHeader> CheckOwner(const fs::path& file, ShardIndex shard,
                                     const std::vector<std::string>& job_ids) {
  if (!fs::exists(file)) return std::nullopt;
  std::optional<FileHeader> header = RecordReader(file).ReadHeader();
  const auto owns = [&](const std::string& id) { return header->owner == OwnerName(id, shard); };
  if (header && std::ranges::none_of(job_ids, owns)) {
    throw Error(fmt::format("{} belongs to {}, but this replica is {}. {}", file.string(),
                            header->owner, OwnerName(job_ids[0], shard),
                            Remedy(header->owner, shard.count, job_ids)));
  }
  return header;
}

}  // namespace

FolderDisk::FolderDisk(const fs::path& folder, std::string_view job_id, ShardIndex shard,
                       uint64_t segment_bytes, const std::vector<std::string>& former_ids)
    : owner_(OwnerName(job_id, shard)),
      folder_(OpenFolder(folder)),
      log_(folder_, owner_, segment_bytes) {
  if (!folder_.TryLock()) {
    throw Error(fmt::format("{} is in use by another Paceline process", folder.string()));
  }
  std::vector<std::string> job_ids = former_ids;
  job_ids.emplace(job_ids.begin(), job_id);
  // Every file names its owner, so a damaged identity file neither stops the replica nor opens the
  // folder to another job.
  const fs::path identity = folder / kIdentityName;
  const std::optional<FileHeader> found = CheckOwner(identity, shard, job_ids);
  CheckOwner(SnapshotFile(), shard, job_ids);
  for (const fs::path& segment : log_.SegmentFiles()) CheckOwner(segment, shard, job_ids);
  File::SyncFolderAndFiles(folder);  // The replica will vouch for all that it reads.
  // From here on, earlier releases and former owners refuse the folder.
  if (!found || found->owner != owner_ || found->version != kStorageFormat.version) {
    PieceWriter(identity, {.kind = "identity", .owner = owner_}).Finish();
  }
}

std::optional<uint32_t> FolderDisk::ShardIn(const fs::path& folder, uint32_t shards,
                                            const std::vector<std::string>& job_ids) {
  if (!fs::exists(folder)) return std::nullopt;
  const File opened = OpenFolder(folder);
  std::vector<fs::path> files = Log(opened, "", kSegmentBytes).SegmentFiles();
  files.insert(files.begin(), {folder / kIdentityName, folder / kSnapshotName});
  for (const fs::path& file : files) {
    const auto header = fs::exists(file) ? RecordReader(file).ReadHeader() : std::nullopt;
    if (!header) continue;
    for (uint32_t shard = 0; shard < shards; ++shard) {
      const auto owns = [&](const std::string& id) {
        return header->owner == OwnerName(id, {shard, shards});
      };
      if (std::ranges::any_of(job_ids, owns)) return shard;
    }
    throw Error(fmt::format("{} belongs to {}, but this is a spare of job {}. {}", file.string(),
                            header->owner, job_ids.at(0), Remedy(header->owner, shards, job_ids)));
  }
  return std::nullopt;
}

void FolderDisk::FreeSpares() {
  log_.FreeSpares();
  // Nothing reads a damaged snapshot, but until it has a successor it may be all that is left.
  const fs::path snapshot = SnapshotFile();
  std::error_code ignored;
  if (fs::exists(snapshot, ignored)) fs::remove(snapshot.string() + kDamagedSuffix, ignored);
}

void FolderDisk::WriteSnapshot(const ShardImage& image) {
  PieceWriter writer(SnapshotFile(), {.kind = "snapshot", .owner = owner_});
  for (size_t i = 0; i < image.pieces; ++i) writer.Append(image.piece(i));
  writer.Finish();
}

uint64_t FolderDisk::StoredBytes() const {
  std::vector<fs::path> files = log_.SegmentFiles();
  if (fs::exists(SnapshotFile())) files.push_back(SnapshotFile());
  uint64_t bytes = 0;
  for (const fs::path& file : files) bytes += fs::file_size(file);
  return bytes;
}

bool FolderDisk::IsOfEarlierRelease() const {
  return std::ranges::none_of(log_.SegmentFiles(), [](const fs::path& file) {
    const std::optional<FileHeader> header = RecordReader(file).ReadHeader();
    return header && header->version == kStorageFormat.version;
  });
}

void FolderDisk::ReadLog(const std::function<void(Payload)>& visit) {
  log_.Recover([&](Payload record) {
    loaded_bytes_ += SizeOf(record);
    visit(std::move(record));
  });
}

bool FolderDisk::ReadSnapshot(const std::function<void(Payload)>& visit) {
  const fs::path snapshot = SnapshotFile();
  if (!fs::exists(snapshot)) return false;
  PieceReader reader(snapshot);
  while (std::optional<Payload> piece = reader.Next()) {
    loaded_bytes_ += SizeOf(*piece);
    visit(*std::move(piece));
  }
  if (reader.checksum()) return true;

  const std::string aside = snapshot.string() + kDamagedSuffix;
  spdlog::warn("the snapshot is damaged: setting it aside as {}", aside);
  Rename(snapshot, aside);
  return false;
}

}  // namespace paceline

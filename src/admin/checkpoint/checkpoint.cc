#include "admin/checkpoint/checkpoint.h"

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/wire/message.h"

namespace paceline {

namespace fs = std::filesystem;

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
      if (catalog_.contains(section.table)) {
        visit(section);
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

#include "checkpoint/checkpoint.h"

#include <fmt/core.h>

#include "model/image.h"
#include "protocol/ledger/ledger.h"
#include "protocol/wire/message.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kForeign = "belongs to another checkpoint or shard";

[[noreturn]] void Refuse(const fs::path& file, std::string_view fault) {
  throw InvalidArgument(fmt::format("the checkpoint cannot be used: {} {}", file.string(), fault));
}

// Returns the file's checksum.
uint64_t ReadWhole(const fs::path& file, const std::function<void(const Payload&)>& visit) {
  if (!fs::exists(file)) Refuse(file, "is missing");
  PieceReader reader(file, kCheckpointFormat);
  while (const std::optional<Payload> piece = reader.Next()) visit(*piece);
  const std::optional<uint64_t> checksum = reader.checksum();
  if (!checksum) Refuse(file, "is truncated or damaged");
  return *checksum;
}

}  // namespace

fs::path ShardFile(const fs::path& folder, uint32_t shard) {
  return folder / fmt::format("shard-{:04}", shard);
}

Checkpoint::Checkpoint(fs::path folder) : folder_(std::move(folder)) {
  const fs::path file = folder_ / kIndexName;
  Payload contents;
  id_ = ReadWhole(file, [&](const Payload& piece) { contents = piece; }) | 1;
  if (contents.size() != 1 ||
      RecordReader(file).ReadHeader(kCheckpointFormat).value().kind != kIndexKind) {
    Refuse(file, "is no checkpoint's index");
  }
  index_ = Parse<pb::CheckpointIndex>(contents[0]);
  catalog_ = Ledger(ledger()).catalog();
}

bool Checkpoint::IsAt(const fs::path& folder) { return fs::exists(folder / kIndexName); }

std::optional<std::string> Checkpoint::JobOf(const fs::path& folder) {
  try {
    return Checkpoint(folder).index().job_id();
  } catch (const Error&) {
    return std::nullopt;
  }
}

uint64_t Checkpoint::Size() const {
  uint64_t bytes = fs::file_size(folder_ / kIndexName);
  for (uint32_t shard = 0; shard < shards(); ++shard)
    bytes += fs::file_size(ShardFile(folder_, shard));
  return bytes;
}

void Checkpoint::ForEachSection(const Visitor& visit, const Visitor& visit_archive) const {
  for (int shard = 0; shard < index_.shard_checksums_size(); ++shard) {
    const fs::path file = ShardFile(folder_, shard);
    const uint64_t checksum = ReadWhole(file, [&](const Payload& piece) {
      if (DecodeImageHead(piece)) return;
      for (const Section& section : DecodeSlice(piece)) {
        if (catalog_.contains(section.table)) {
          visit(section);
        } else if (section.table != ArchiveTable()) {
          Refuse(file, kForeign);
        } else if (visit_archive) {
          visit_archive(section);
        }
      }
    });
    if (checksum != index_.shard_checksums(shard)) {
      Refuse(file, kForeign);
    }
  }
}

void Checkpoint::Verify() const {
  ForEachSection([](const Section&) {});
}

}  // namespace paceline

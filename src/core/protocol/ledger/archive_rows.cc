// An entry's floats are its length, its checksum, then its bytes. Stored data depends on all this.
#include "core/protocol/ledger/archive_rows.h"

#include <algorithm>

#include "core/model/sharding.h"

namespace paceline {
namespace {

constexpr uint32_t kDim = 32;
// Each float is a whole number below 2^24, which is exact and passes the checks of an upload.
constexpr size_t kBytesPerFloat = 3;
constexpr uint32_t kWordLimit = 1 << 24;
constexpr size_t kHeaderFloats = 2;

enum Seed : uint8_t { kWorkerSeed = 1, kPassSeed, kDefaultNameSeed };

uint32_t WordIn(float value) {
  return value >= 0 && value < kWordLimit ? static_cast<uint32_t>(value) : 0;
}

uint32_t ChecksumOf(std::string_view record) { return HashOf(record) % kWordLimit; }

size_t RowsFor(size_t bytes) {
  return (kHeaderFloats + (bytes + kBytesPerFloat - 1) / kBytesPerFloat + kDim - 1) / kDim;
}

std::vector<float> FloatsOf(std::string_view record) {
  std::vector<uint32_t> words(RowsFor(record.size()) * kDim);
  words[0] = record.size();
  words[1] = ChecksumOf(record);
  for (size_t i = 0; i < record.size(); ++i) {
    words[kHeaderFloats + i / kBytesPerFloat] |= uint32_t{static_cast<uint8_t>(record[i])}
                                                 << (8 * (i % kBytesPerFloat));
  }
  return {words.begin(), words.end()};
}

}  // namespace

const pb::TableSpec& ArchiveSpec() {
  static const pb::TableSpec spec = [] {
    pb::TableSpec made;
    made.set_name(std::string(kArchiveTableName));
    made.set_dim(kDim);
    return made;
  }();
  return spec;
}

ArchiveKey KeyOfWorker(std::string_view name) { return HashOf(name, kWorkerSeed); }

ArchiveKey KeyOfPass(std::string_view name) { return HashOf(name, kPassSeed); }

ArchiveKey KeyOfDefaultName(MemberId member) {
  return HashOf(std::to_string(member % kDefaultNameKeys), kDefaultNameSeed);
}

std::optional<ArchiveEntry> EntryOf(const pb::WorkerRecord& worker) {
  if (!worker.default_name()) return {{KeyOfWorker(worker.name()), worker.SerializeAsString()}};
  if (IsPasserBy(worker)) return std::nullopt;
  return {{KeyOfDefaultName(worker.member()), worker.SerializeAsString()}};
}

ArchiveEntry EntryOf(const pb::PassRecord& pass) {
  return {KeyOfPass(pass.name()), pass.SerializeAsString()};
}

void AddRows(const ArchiveEntry& entry, SliceBuilder& slices, std::optional<ShardIndex> only) {
  const TableId table = ArchiveTable();
  const std::vector<float> floats = FloatsOf(entry.record);
  for (size_t row = 0; row < floats.size() / kDim; ++row) {
    const uint64_t key = entry.key + row;
    if (only && ShardOfKey(table, key, only->count) != only->index) continue;
    slices.AddRow(table, kDim, key, std::span(floats).subspan(row * kDim, kDim));
  }
}

void WriteArchive(const std::optional<std::vector<ArchiveEntry>>& entries, ShardIndex index,
                  Shard& shard) {
  if (!entries) return;
  shard.Declare(ArchiveSpec());
  SliceBuilder slices(index.count);
  for (const ArchiveEntry& entry : *entries) AddRows(entry, slices, index);
  if (slices.bytes() > 0) shard.Assign(slices.Finish()[index.index]);
}

size_t RowsOfEntry(const ArchiveEntry& entry) { return RowsFor(entry.record.size()); }

size_t RowsOfEntry(std::span<const float> first_row) { return RowsFor(WordIn(first_row[0])); }

std::optional<std::string> RecordIn(std::span<const float> rows) {
  std::string record(WordIn(rows[0]), '\0');
  if (record.empty() || rows.size() < RowsFor(record.size()) * kDim) return std::nullopt;
  for (size_t i = 0; i < record.size(); ++i) {
    const uint32_t word = WordIn(rows[kHeaderFloats + i / kBytesPerFloat]);
    record[i] = static_cast<char>(word >> (8 * (i % kBytesPerFloat)));
  }
  return ChecksumOf(record) == WordIn(rows[1]) ? std::optional(record) : std::nullopt;
}

}  // namespace paceline

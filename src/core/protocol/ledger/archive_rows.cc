// An entry's floats are its length, its checksum, then its bytes. Stored data depends on all this.
#include "core/protocol/ledger/archive_rows.h"

#include <algorithm>

#include "core/model/sharding.h"

namespace paceline {
namespace {

constexpr uint32_t kDim = 32;
// Each is a whole number below 2^24, which is exact and passes the checks of an upload.
constexpr size_t kBytesPerFloat = 3;
constexpr uint32_t kWordLimit = 1 << 24;
constexpr uint32_t kLengthLimit = uint32_t{1} << 31;  // That of any protobuf message.
constexpr size_t kHeaderFloats = 2;

enum Seed : uint8_t { kWorkerSeed = 1, kPassSeed, kDefaultNameSeed };

uint32_t WordIn(float value) {
  return value >= 0 && value < kWordLimit ? static_cast<uint32_t>(value) : 0;
}

// A float rounds a length past 2^24, and only the checksum then tells which it was.
std::pair<size_t, size_t> LengthsIn(float value) {
  if (value < kWordLimit || !(value < kLengthLimit)) return {WordIn(value), WordIn(value)};
  const auto length = static_cast<size_t>(value);
  return {length - length / kWordLimit, length + length / kWordLimit};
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

size_t RowsOfEntry(std::span<const float> first_row) {
  return RowsFor(LengthsIn(first_row[0]).second);
}

std::optional<std::string> RecordIn(std::span<const float> rows) {
  const auto [least, most] = LengthsIn(rows[0]);
  if (least == 0 || rows.size() < RowsFor(least) * kDim) return std::nullopt;
  std::string record(std::min(most, (rows.size() - kHeaderFloats) * kBytesPerFloat), '\0');
  for (size_t i = 0; i < record.size(); ++i) {
    const uint32_t word = WordIn(rows[kHeaderFloats + i / kBytesPerFloat]);
    record[i] = static_cast<char>(word >> (8 * (i % kBytesPerFloat)));
  }
  for (; record.size() >= least; record.pop_back()) {
    if (ChecksumOf(record) == WordIn(rows[1])) return record;
  }
  return std::nullopt;
}

}  // namespace paceline

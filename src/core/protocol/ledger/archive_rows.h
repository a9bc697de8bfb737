// The archive holds the workers and passes that the ledger has forgotten. It is a sparse table that
// only the ledger writes, so images, digests and checkpoints carry it as they do any other, and a
// client looks an entry up with an ordinary read.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/model/shard.h"
#include "core/model/slice_builder.h"
#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

constexpr std::string_view kArchiveTableName = "paceline: forgotten workers and passes";
const pb::TableSpec& ArchiveSpec();
inline TableId ArchiveTable() { return TableIdOf(kArchiveTableName); }

// An entry takes consecutive rows, from its key on.
using ArchiveKey = uint64_t;
ArchiveKey KeyOfWorker(std::string_view name);
ArchiveKey KeyOfPass(std::string_view name);
// Default names share a fixed number of keys, so that later ones overwrite earlier ones.
constexpr MemberId kDefaultNameKeys = 1 << 16;
ArchiveKey KeyOfDefaultName(MemberId member);

struct ArchiveEntry {
  ArchiveKey key = 0;
  std::string record;
};

// A default name that left for good. It has no tickets to settle, and nobody will resume it.
inline bool IsPasserBy(const pb::WorkerRecord& worker) {
  return worker.default_name() && worker.state() == pb::WorkerRecord::LEFT && !worker.refused();
}

// None for a passer-by.
std::optional<ArchiveEntry> EntryOf(const pb::WorkerRecord& worker);
ArchiveEntry EntryOf(const pb::PassRecord& pass);

// Adds the entry's rows; with `only`, just those of that shard.
void AddRows(const ArchiveEntry& entry, SliceBuilder& slices, std::optional<ShardIndex> only = {});
// Takes a RoundEffect's `archived`.
void WriteArchive(const std::optional<std::vector<ArchiveEntry>>& entries, ShardIndex index,
                  Shard& shard);

// How many rows an entry takes.
size_t RowsOfEntry(const ArchiveEntry& entry);
// The same, going by its first.
size_t RowsOfEntry(std::span<const float> first_row);
// None if the rows hold no whole record.
std::optional<std::string> RecordIn(std::span<const float> rows);

}  // namespace paceline

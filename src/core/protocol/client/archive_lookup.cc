#include "core/protocol/client/archive_lookup.h"

#include <numeric>

namespace paceline {

ArchiveLookup::ArchiveLookup(Reader& reader, ArchiveKey key, Version absent_at)
    : reader_(reader), key_(key), absent_at_(absent_at) {
  Read();
}

void ArchiveLookup::Read() {
  std::vector<uint64_t> keys(rows_);
  std::iota(keys.begin(), keys.end(), key_);
  const TableKeys wanted{&ArchiveSpec(), keys};
  const ReadPlan& plan = plan_.emplace(std::span(&wanted, 1), reader_.ShardsAt(0));
  read_ = reader_.Start(plan.queries(), /*member=*/0, /*clock=*/std::nullopt, absent_at_);
}

// An entry that is rewritten between the reads comes out torn, but then the ledger rejects the
// look-up as out of date.
bool ArchiveLookup::Advance() {
  if (read_ == 0) Read();
  const std::optional<ReadResult> result = reader_.Take(read_);
  if (!result) return false;
  read_ = 0;
  if (!result->error.empty()) return false;  // A restore is under way, or the job has moved.
  const Bytes rows = plan_.value().Assemble(result->answers).at(0);
  if (const size_t needed = RowsOfEntry(rows.As<float>()); needed > rows_) {
    rows_ = needed;
    Read();
    return false;
  }
  found_ = RecordIn(rows.As<float>());
  return true;
}

}  // namespace paceline

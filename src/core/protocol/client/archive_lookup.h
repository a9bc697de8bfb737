#pragma once

#include <optional>
#include <string>

#include "core/model/read_plan.h"
#include "core/protocol/client/reader.h"
#include "core/protocol/ledger/archive_rows.h"

namespace paceline {

// Reads one entry of the archive from the shards: its first row, and then any others.
class ArchiveLookup {
 public:
  // The ledger lacked the entry's name at `absent_at`.
  ArchiveLookup(Reader& reader, ArchiveKey key, Version absent_at);
  ArchiveLookup(const ArchiveLookup&) = delete;
  ArchiveLookup& operator=(const ArchiveLookup&) = delete;

  // Call after replies, and now and then. True once it is done.
  bool Advance();

  void Cancel() { reader_.Cancel(read_); }
  Version absent_at() const { return absent_at_; }
  // None if the archive has no record of that name.
  template <typename Record>
  std::optional<Record> Found(std::string_view name) const {
    Record record;
    if (!found_ || !record.ParseFromString(*found_) || record.name() != name) return std::nullopt;
    return record;
  }

 private:
  void Read();

  Reader& reader_;
  ArchiveKey key_;
  Version absent_at_;
  size_t rows_ = 1;
  std::optional<ReadPlan> plan_;
  uint64_t read_ = 0;  // 0 between reads.
  std::optional<std::string> found_;
};

}  // namespace paceline

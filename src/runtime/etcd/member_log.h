#pragma once

#include <deque>
#include <filesystem>
#include <string>

#include "core/protocol/hosts/record_floor.h"

namespace paceline {

// The end of an etcd member's write-ahead log, as far as its checksums hold.
struct MemberLog {
  static constexpr size_t kMostEntries = 4096;

  struct Entry {
    LogPlace place;
    std::string request;  // An etcd_api::Request.
  };

  uint64_t cluster = 0;
  std::deque<Entry> entries;
  bool damaged = false;  // A torn last write does not count.
};

// Whether a member's folder holds a log at all.
bool HasEtcdLog(const std::filesystem::path& data_dir);
// The member may be running.
MemberLog ReadMemberLog(const std::filesystem::path& data_dir);

}  // namespace paceline

#include "runtime/etcd/log_end.h"

#include <fstream>
#include <set>

#include "runtime/etcd/api.pb.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLongestRecord = uint64_t{16} << 20;

// Their names sort by age.
std::set<fs::path> LogFiles(const fs::path& data_dir) {
  std::set<fs::path> files;
  std::error_code missing;
  for (const auto& file : fs::directory_iterator(data_dir / "member" / "wal", missing)) {
    if (file.path().extension() == ".wal" && file.file_size(missing) > 0) files.insert(file);
  }
  return files;
}

// A record follows a word that holds its length, and in its top byte the length of its padding.
// False at the end, which is zeros or a torn write.
bool ReadRecord(std::ifstream& file, etcd_api::LogRecord& record) {
  uint64_t word = 0;
  file.read(reinterpret_cast<char*>(&word), sizeof word);
  const uint64_t length = word << 8 >> 8;
  if (!file || length == 0 || length > kLongestRecord) return false;
  std::string bytes(length, '\0');
  file.read(bytes.data(), std::ssize(bytes)).ignore(static_cast<int>(word >> 56 & 7));
  return file && record.ParseFromString(bytes);
}

}  // namespace

bool HasEtcdLog(const fs::path& data_dir) { return !LogFiles(data_dir).empty(); }

std::optional<LogEnd> ReadLogEnd(const fs::path& data_dir) {
  LogEnd end;
  for (const fs::path& path : LogFiles(data_dir)) {
    std::ifstream file(path, std::ios::binary);
    for (etcd_api::LogRecord record; ReadRecord(file, record);) {
      etcd_api::LogRecord::Entry entry;
      etcd_api::LogRecord::Snapshot snapshot;
      if (record.type() == etcd_api::LogRecord::ENTRY && entry.ParseFromString(record.data())) {
        end = {entry.term(), entry.index()};  // It replaces all from its index on.
      } else if (record.type() == etcd_api::LogRecord::SNAPSHOT &&
                 snapshot.ParseFromString(record.data())) {
        end = std::max(end, {snapshot.term(), snapshot.index()});
      }
    }
  }
  return end.index > 0 ? std::optional(end) : std::nullopt;
}

}  // namespace paceline

#include "runtime/etcd/member_log.h"

#include <array>
#include <cstring>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>

#include "runtime/etcd/api.pb.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using etcd_api::LogRecord;

constexpr size_t kWord = sizeof(uint64_t);

// Their names sort by age.
std::set<fs::path> LogFiles(const fs::path& data_dir) {
  std::set<fs::path> files;
  std::error_code missing;
  for (const auto& file : fs::directory_iterator(data_dir / "member" / "wal", missing)) {
    if (file.path().extension() == ".wal" && file.file_size(missing) > 0) files.insert(file);
  }
  return files;
}

uint32_t ExtendCrc32c(uint32_t crc, std::string_view bytes) {
  static constexpr std::array<uint32_t, 256> kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t i = 0; i < table.size(); ++i) {
      table[i] = i;
      for (int bit = 0; bit < 8; ++bit) table[i] = table[i] >> 1 ^ (table[i] & 1) * 0x82f63b78;
    }
    return table;
  }();
  crc = ~crc;
  for (const unsigned char byte : bytes) crc = kTable[(crc ^ byte) & 0xff] ^ crc >> 8;
  return ~crc;
}

// A record follows a word that holds its length, and in its top byte the length of its padding.
// Returns the size of all three, or 0 if no record begins here.
size_t ParseRecord(std::string_view bytes, LogRecord& record) {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), kWord);
  const uint64_t length = word << 8 >> 8;
  const uint64_t padding = -length % kWord;
  if (length == 0 || length > bytes.size() - kWord || word >> 56 != (padding ? 0x80 | padding : 0))
    return 0;
  const bool parsed = record.ParseFromArray(bytes.data() + kWord, static_cast<int>(length));
  return parsed && record.type() != LogRecord::NONE ? kWord + length + padding : 0;
}

void Add(const LogRecord& record, MemberLog& log) {
  LogRecord::Metadata metadata;
  LogRecord::Entry entry;
  if (record.type() == LogRecord::METADATA && metadata.ParseFromString(record.data()))
    log.cluster = metadata.cluster();
  if (record.type() != LogRecord::ENTRY || !entry.ParseFromString(record.data())) return;
  while (!log.entries.empty() && log.entries.back().place.index >= entry.index())
    log.entries.pop_back();  // A later leader has replaced them.
  if (entry.changes_members()) entry.clear_request();
  log.entries.push_back({{entry.term(), entry.index()}, std::move(*entry.mutable_request())});
  if (log.entries.size() > MemberLog::kMostEntries) log.entries.pop_front();
}

// Each checksum extends the one before, so whatever follows a bad stretch can still be checked.
MemberLog ReadLogFile(const fs::path& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  std::string bytes(std::max<std::streamoff>(file.tellg(), 0), '\0');
  file.seekg(0).read(bytes.data(), std::ssize(bytes));
  MemberLog log{.damaged = !file};

  LogRecord record;
  uint32_t crc = 0;
  size_t sound_end = 0;
  for (size_t at = 0; at + kWord <= bytes.size();) {
    const size_t size = ParseRecord(std::string_view(bytes).substr(at), record);
    const bool sound = size > 0 && ((at == 0 && record.type() == LogRecord::CRC) ||
                                    record.crc() == ExtendCrc32c(crc, record.data()));
    if (size > 0) crc = record.crc();
    if (!sound) {
      at += kWord;
      continue;
    }
    log.damaged = log.damaged || at != sound_end;
    Add(record, log);
    sound_end = at += size;
  }
  log.damaged = log.damaged || log.cluster == 0;
  return log;
}

}  // namespace

bool HasEtcdLog(const fs::path& data_dir) { return !LogFiles(data_dir).empty(); }

MemberLog ReadMemberLog(const fs::path& data_dir) {
  MemberLog log;
  const std::set<fs::path> files = LogFiles(data_dir);
  for (const fs::path& path : std::views::reverse(files)) {
    MemberLog earlier = ReadLogFile(path);
    log.damaged = log.damaged || earlier.damaged;
    if (log.cluster == 0) log.cluster = earlier.cluster;
    for (MemberLog::Entry& entry : std::views::reverse(earlier.entries)) {
      if (log.entries.empty() || entry.place.index < log.entries.front().place.index)
        log.entries.push_front(std::move(entry));
    }
    if (log.entries.size() >= MemberLog::kMostEntries) break;
  }
  return log;
}

}  // namespace paceline

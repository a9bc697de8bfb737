#include "apps/train/files/archive_end.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

constexpr uint64_t kTarBlock = 512;
constexpr size_t kTailBytes = 128 << 10;  // A zip's last records, and the longest comment.

// A record that ends a zip's directory, and where it has the number of members.
struct ZipEnd {
  std::string_view signature;
  size_t offset, bytes;
};
constexpr ZipEnd kZipEnd{"PK\5\6", 10, 2}, kZip64End{"PK\6\6", 32, 8};

bool Counts(std::string_view tail, const ZipEnd& end, uint64_t members) {
  const size_t at = tail.rfind(end.signature);
  if (at == std::string_view::npos || at + end.offset + end.bytes > tail.size()) return false;
  return std::ranges::all_of(tail.substr(at + end.offset, end.bytes), [&](char byte) {
    return static_cast<uint8_t>(byte) == static_cast<uint8_t>(std::exchange(members, members >> 8));
  });
}

}  // namespace

void ArchiveEnd::Note(std::string_view bytes) {
  const size_t last = bytes.find_last_not_of('\0');
  if (last != std::string_view::npos) zeros_from_ = size_ + last + 1;
  size_ += bytes.size();
  tail_.append(bytes.substr(bytes.size() - std::min(bytes.size(), kTailBytes)));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kTailBytes));
}

bool ArchiveEnd::EndsTarAt(uint64_t offset) const {
  return zeros_from_ <= offset && offset + kTarBlock <= size_;
}

bool ArchiveEnd::EndsZipOf(uint64_t members) const {
  return Counts(tail_, kZipEnd, members) || Counts(tail_, kZip64End, members);
}

}  // namespace paceline

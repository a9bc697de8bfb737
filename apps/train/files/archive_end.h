#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace paceline {

// libarchive takes a damaged header for the end of a tar, and skips it in a zip. This sees all of
// an archive's bytes, and tells whether the members that were read are all that it has.
class ArchiveEnd {
 public:
  void Note(std::string_view bytes);

  bool EndsTarAt(uint64_t offset) const;
  bool EndsZipOf(uint64_t members) const;

 private:
  uint64_t size_ = 0;
  uint64_t zeros_from_ = 0;
  std::string tail_;
};

}  // namespace paceline

#pragma once

#include <archive.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "apps/train/files/archive_end.h"
#include "apps/train/files/unpacker.h"

namespace paceline {

// Streams the lines of a plain or compressed file, or of each file in a zip or tar archive. Lines
// may end in LF, CR LF or CR. Errors are InvalidArgument, and do not name the file.
class LineReader {
 public:
  static constexpr size_t kLongestLine = 16 << 20;

  explicit LineReader(const std::string& path);

  // Goes to the next file inside, and gives its name, which is empty unless this is an archive.
  std::optional<std::string> NextFile();
  // Valid until the next call.
  std::optional<std::string_view> Next();
  // The first bytes of the present file.
  const std::string& start() const { return start_; }
  // As stored, before any decompression.
  uint64_t bytes_read() const { return file_.bytes_read(); }

 private:
  using Archive = std::unique_ptr<archive, int (*)(archive*)>;

  template <std::string_view (LineReader::*kNext)()>
  static la_ssize_t ReadBlock(archive* reader, void* self, const void** block);
  std::string_view NextStored() { return file_.Next(); }
  std::string_view NextUnpacked();
  void Check(la_ssize_t result, const Archive& reader) const;
  void CheckEnd();
  bool Refill();

  Unpacker file_;
  Archive filters_;  // Apart from the formats, so that what follows the last member can be read.
  Archive archive_;
  ArchiveEnd end_;
  uint64_t members_ = 0;
  bool is_unpacked_ = false;
  std::string buffer_, start_;
  std::string failure_;  // Of reading `file_`.
  size_t consumed_ = 0;
  bool after_return_ = false;
};

}  // namespace paceline

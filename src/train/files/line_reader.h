#pragma once

#include <zlib.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace paceline {

// Streams the lines of a plain or gzipped file. Lines may end in LF, CR LF or CR.
// Errors are InvalidArgument, and leave it to the caller to name the file.
class LineReader {
 public:
  static constexpr size_t kLongestLine = 16 << 20;

  explicit LineReader(const std::string& path);

  // Valid until the next call.
  std::optional<std::string_view> Next();
  // Of the line last asked for, from 1.
  uint64_t line_number() const { return line_number_; }
  // As stored, before any decompression.
  uint64_t bytes_read() const { return bytes_read_; }

 private:
  bool Refill();
  void UnifyLineEnds(size_t from);

  std::unique_ptr<gzFile_s, int (*)(gzFile)> file_;
  std::string buffer_;
  size_t consumed_ = 0;
  bool ended_in_return_ = false;
  uint64_t line_number_ = 0;
  uint64_t bytes_read_ = 0;
};

}  // namespace paceline

#pragma once

#include <bzlib.h>
#include <zlib.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace paceline {

// Reads a file, and takes off gzip or bzip2. zlib's and libarchive's own readers will not do: they
// take a stream whose first bytes are damaged for the end of the file. Throws InvalidArgument.
class Unpacker {
 public:
  explicit Unpacker(const std::string& path);
  Unpacker(const Unpacker&) = delete;
  Unpacker& operator=(const Unpacker&) = delete;
  ~Unpacker();

  // Empty at the end. Valid until the next call.
  std::string_view Next();
  uint64_t bytes_read() const { return bytes_read_; }
  // Whether a stream was followed by zeros that may be another, which was never written.
  bool has_padding() const { return has_padding_; }

 private:
  enum class Format : uint8_t { kPlain, kXz, kGzip, kBzip2 };

  bool HasInput();
  void SkipPadding();
  void FindXzPadding(std::string_view block);
  void BeginStream();
  void EndStream();
  size_t Unpack();
  [[noreturn]] void Fail() const;

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::string input_, output_;
  std::span<char> unread_;
  uint64_t bytes_read_ = 0;
  Format format_ = Format::kPlain;
  bool in_stream_ = false;
  bool has_padding_ = false;
  std::string xz_tail_;
  z_stream gzip_{};
  bz_stream bzip2_{};
};

}  // namespace paceline

#include "apps/train/files/unpacker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <new>
#include <system_error>
#include <utility>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr unsigned kBlockBytes = 256 << 10;
constexpr int kGzipWindow = MAX_WBITS + 16;
constexpr size_t kShortestStream = 20;

[[noreturn]] void ThrowErrno() { throw InvalidArgument(std::generic_category().message(errno)); }

}  // namespace

Unpacker::Unpacker(const std::string& path)
    : file_(std::fopen(path.c_str(), "rbe"), std::fclose),
      input_(kBlockBytes, '\0'),
      output_(kBlockBytes, '\0') {
  if (!file_) ThrowErrno();
  HasInput();
  const std::string_view start(unread_.data(), unread_.size());
  if (start.starts_with("\x1f\x8b")) format_ = Format::kGzip;
  if (start.starts_with("\xfd"
                        "7zXZ"))
    format_ = Format::kXz;
  if (start.size() > 3 && start.starts_with("BZh") && start[3] >= '1' && start[3] <= '9') {
    format_ = Format::kBzip2;
  }
}

Unpacker::~Unpacker() { EndStream(); }

std::string_view Unpacker::Next() {
  if (format_ == Format::kPlain || format_ == Format::kXz) {
    HasInput();
    const std::span<char> block = std::exchange(unread_, {});
    if (format_ == Format::kXz) FindXzPadding({block.data(), block.size()});
    return {block.data(), block.size()};
  }
  while (true) {
    if (!in_stream_) {
      SkipPadding();
      if (!HasInput()) return {};
      BeginStream();
    }
    const bool had_input = HasInput();
    if (const size_t count = Unpack(); count > 0) return {output_.data(), count};
    if (in_stream_ && !had_input) Fail();
  }
}

bool Unpacker::HasInput() {
  if (!unread_.empty()) return true;
  unread_ = {input_.data(), std::fread(input_.data(), 1, input_.size(), file_.get())};
  if (std::ferror(file_.get()) != 0) ThrowErrno();
  bytes_read_ += unread_.size();
  return !unread_.empty();
}

void Unpacker::SkipPadding() {
  uint64_t zeros = 0;
  for (; HasInput() && unread_.front() == '\0'; unread_ = unread_.subspan(1)) ++zeros;
  if (zeros < kShortestStream) return;
  if (HasInput()) Fail();
  has_padding_ = true;
}

// libarchive unpacks xz, and skips any zeros after a stream's last letters.
void Unpacker::FindXzPadding(std::string_view block) {
  const std::string padded = "YZ" + std::string(kShortestStream, '\0');
  xz_tail_.append(block);
  has_padding_ = has_padding_ || xz_tail_.find(padded) != std::string::npos;
  xz_tail_.erase(0, xz_tail_.size() - std::min(xz_tail_.size(), padded.size()));
}

void Unpacker::BeginStream() {
  in_stream_ = format_ == Format::kGzip ? inflateInit2(&gzip_, kGzipWindow) == Z_OK
                                        : BZ2_bzDecompressInit(&bzip2_, 0, 0) == BZ_OK;
  if (!in_stream_) throw std::bad_alloc();
}

void Unpacker::EndStream() {
  if (!std::exchange(in_stream_, false)) return;
  format_ == Format::kGzip ? inflateEnd(&gzip_) : BZ2_bzDecompressEnd(&bzip2_);
}

size_t Unpacker::Unpack() {
  size_t count = 0;
  const auto run = [&](auto& stream, auto call) {
    stream.next_in = reinterpret_cast<decltype(stream.next_out)>(unread_.data());
    stream.avail_in = unread_.size();
    stream.next_out = reinterpret_cast<decltype(stream.next_out)>(output_.data());
    stream.avail_out = kBlockBytes;
    const int status = call(&stream);
    unread_ = unread_.last(stream.avail_in);
    count = kBlockBytes - stream.avail_out;
    return status;
  };
  const bool gzip = format_ == Format::kGzip;
  const int status = gzip ? run(gzip_, [](z_stream* stream) { return inflate(stream, Z_NO_FLUSH); })
                          : run(bzip2_, BZ2_bzDecompress);
  if (status == (gzip ? Z_STREAM_END : BZ_STREAM_END)) {
    EndStream();
  } else if (status != 0) {  // Z_OK and BZ_OK.
    Fail();
  }
  return count;
}

void Unpacker::Fail() const {
  throw InvalidArgument(fmt::format("the {} data is cut short or damaged",
                                    format_ == Format::kGzip ? "gzip" : "bzip2"));
}

}  // namespace paceline

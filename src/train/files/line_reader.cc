#include "train/files/line_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr unsigned kBlockBytes = 256 << 10;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

LineReader::LineReader(const std::string& path) : file_(gzopen(path.c_str(), "rbe"), gzclose) {
  if (!file_) throw InvalidArgument(std::generic_category().message(errno));
  gzbuffer(file_.get(), kBlockBytes);
}

// Appends a block to what is left of the buffer, with every line end turned into LF.
bool LineReader::Refill() {
  buffer_.erase(0, consumed_);
  consumed_ = 0;
  const size_t kept = buffer_.size();
  if (kept > kLongestLine) {
    throw InvalidArgument(fmt::format("the line is longer than {} MiB", kLongestLine >> 20));
  }
  buffer_.resize(kept + kBlockBytes);
  const int count = gzread(file_.get(), &buffer_[kept], kBlockBytes);
  buffer_.resize(kept + std::max(count, 0));
  if (count <= 0) {
    int status = Z_OK;
    gzerror(file_.get(), &status);
    if (status == Z_ERRNO) throw InvalidArgument(std::generic_category().message(errno));
    if (status != Z_OK) throw InvalidArgument("the gzip data is cut short or damaged");
    return false;
  }
  bytes_read_ = std::max<z_off_t>(gzoffset(file_.get()), 0);
  UnifyLineEnds(kept);
  return true;
}

void LineReader::UnifyLineEnds(size_t from) {
  size_t size = from;
  while (from < buffer_.size()) {
    if (ended_in_return_ && buffer_[from] == '\n') ++from;
    const size_t end = std::min(buffer_.find('\r', from), buffer_.size());
    std::memmove(&buffer_[size], &buffer_[from], end - from);
    size += end - from;
    ended_in_return_ = end < buffer_.size();
    if (ended_in_return_) buffer_[size++] = '\n';
    from = end + 1;
  }
  buffer_.resize(size);
}

std::optional<std::string_view> LineReader::Next() {
  ++line_number_;
  size_t end = 0;
  while ((end = buffer_.find('\n', consumed_)) == std::string::npos) {
    if (Refill()) continue;
    if (buffer_.empty()) return std::nullopt;
    buffer_.push_back('\n');
  }
  std::string_view line = std::string_view{buffer_}.substr(consumed_, end - consumed_);
  consumed_ = end + 1;
  if (line.find('\0') != std::string_view::npos) {
    throw InvalidArgument("this is not UTF-8 text: save the file as UTF-8, plain or gzipped");
  }
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line;
}

}  // namespace paceline

#include "apps/train/files/line_reader.h"

#include <archive_entry.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <filesystem>
#include <utility>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr unsigned kBlockBytes = 256 << 10;
constexpr size_t kStartBytes = 64;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

LineReader::LineReader(const std::string& path)
    : file_(path),
      filters_(archive_read_new(), archive_read_free),
      archive_(archive_read_new(), archive_read_free) {
  for (const auto support : {archive_read_support_filter_xz, archive_read_support_filter_zstd,
                             archive_read_support_format_empty, archive_read_support_format_raw}) {
    Check(support(filters_.get()), filters_);
  }
  for (const auto support :
       {archive_read_support_format_tar, archive_read_support_format_zip_streamable,
        archive_read_support_format_empty, archive_read_support_format_raw}) {
    Check(support(archive_.get()), archive_);
  }
  Check(
      archive_read_open(filters_.get(), this, nullptr, ReadBlock<&LineReader::NextStored>, nullptr),
      filters_);
  archive_entry* entry = nullptr;
  const int result = archive_read_next_header(filters_.get(), &entry);
  Check(result, filters_);
  is_unpacked_ = result == ARCHIVE_EOF;
  Check(archive_read_open(archive_.get(), this, nullptr, ReadBlock<&LineReader::NextUnpacked>,
                          nullptr),
        archive_);
}

template <std::string_view (LineReader::*kNext)()>
la_ssize_t LineReader::ReadBlock(archive* /*reader*/, void* self, const void** block) {
  LineReader& reader = *static_cast<LineReader*>(self);
  try {
    const std::string_view bytes = (reader.*kNext)();
    *block = bytes.data();
    return static_cast<la_ssize_t>(bytes.size());
  } catch (const std::exception& error) {
    reader.failure_ = error.what();
    return ARCHIVE_FATAL;
  }
}

std::string_view LineReader::NextUnpacked() {
  const void* block = nullptr;
  size_t size = 0;
  for (la_int64_t offset = 0; size == 0 && !is_unpacked_;) {
    const int result = archive_read_data_block(filters_.get(), &block, &size, &offset);
    Check(result, filters_);
    is_unpacked_ = result == ARCHIVE_EOF;
  }
  if (is_unpacked_) return {};
  const std::string_view bytes(static_cast<const char*>(block), size);
  end_.Note(bytes);
  return bytes;
}

// A packer's checksum comes after all else.
void LineReader::CheckEnd() {
  while (!is_unpacked_) NextUnpacked();
  const int format = archive_format(archive_.get()) & ARCHIVE_FORMAT_BASE_MASK;
  if (format == ARCHIVE_FORMAT_TAR) {
    if (end_.EndsTarAt(archive_read_header_position(archive_.get()))) return;
    throw InvalidArgument("the tar archive is cut short or damaged, or another follows it");
  }
  if (format == ARCHIVE_FORMAT_ZIP) {
    if (end_.EndsZipOf(members_)) return;
    throw InvalidArgument("the zip archive is cut short or damaged: it lists other members");
  }
  if (file_.has_padding()) throw InvalidArgument("it is damaged: it has zeros in place of data");
}

void LineReader::Check(la_ssize_t result, const Archive& reader) const {
  if (!failure_.empty()) throw InvalidArgument(failure_);
  if (result >= 0) return;
  const char* cause = archive_error_string(reader.get());
  throw InvalidArgument(fmt::format("it is cut short, damaged or locked: {}",
                                    cause == nullptr ? "unpacking failed" : cause));
}

std::optional<std::string> LineReader::NextFile() {
  start_.clear();
  for (archive_entry* entry = nullptr;;) {
    const int result = archive_read_next_header(archive_.get(), &entry);
    // It warns of names that are not ASCII.
    Check(result == ARCHIVE_WARN ? ARCHIVE_OK : result, archive_);
    if (result == ARCHIVE_EOF) {
      CheckEnd();
      return std::nullopt;
    }
    ++members_;
    if (archive_format(archive_.get()) == ARCHIVE_FORMAT_RAW) return "";
    const char* stored = archive_entry_pathname(entry);
    std::filesystem::path name = stored == nullptr ? "?" : stored;
    // macOS adds a hidden file for each.
    if (name.filename().string().starts_with('.')) continue;
    if (archive_entry_hardlink(entry) != nullptr || archive_entry_filetype(entry) == AE_IFLNK)
      spdlog::warn("skipping {}, which is only a link in its archive", name.string());
    if (archive_entry_filetype(entry) == AE_IFREG) return name;
  }
}

bool LineReader::Refill() {
  buffer_.erase(0, std::exchange(consumed_, 0));
  const size_t kept = buffer_.size();
  if (kept > kLongestLine) {
    throw InvalidArgument(fmt::format("the line is longer than {} MiB", kLongestLine >> 20));
  }
  buffer_.resize(kept + kBlockBytes);
  const la_ssize_t count = archive_read_data(archive_.get(), &buffer_[kept], kBlockBytes);
  Check(count, archive_);
  buffer_.resize(kept + count);
  if (start_.empty()) start_ = buffer_.substr(0, kStartBytes);
  return count > 0;
}

std::optional<std::string_view> LineReader::Next() {
  size_t size = 0;
  while (consumed_ + (size = std::strcspn(&buffer_[consumed_], "\r\n")) == buffer_.size()) {
    if (Refill()) continue;
    if (buffer_.empty()) return std::nullopt;
    buffer_.push_back('\n');
  }
  std::string_view line(&buffer_[consumed_], size);
  const char end = buffer_[consumed_ + size];
  consumed_ += size + 1;
  if (end == '\0') throw InvalidArgument("this is not UTF-8 text: save the file as UTF-8");
  if (std::exchange(after_return_, end == '\r') && size == 0 && end == '\n') return Next();
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line;
}

}  // namespace paceline

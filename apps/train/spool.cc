#include "apps/train/spool.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

#include "paceline/errors.h"

namespace paceline {

Spool::Spool() : folder_(std::filesystem::temp_directory_path()), file_(nullptr, std::fclose) {
  std::string path = folder_ + "/paceline-examples-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) Fail();
  unlink(path.c_str());
  file_.reset(fdopen(descriptor, "w"));
  if (!file_ || std::setvbuf(file_.get(), buffer_.data(), _IOFBF, buffer_.size()) != 0) Fail();
}

void Spool::Fail() const {
  throw Error(fmt::format("cannot keep the parsed examples in {}: {}. TMPDIR names another folder",
                          folder_, std::generic_category().message(errno)));
}

void Spool::Append(std::span<const std::byte> bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) Fail();
  size_ += bytes.size();
}

void Spool::FinishWriting() {
  if (std::fflush(file_.get()) != 0) Fail();
}

void Spool::ReadAt(uint64_t offset, std::span<std::byte> into) const {
  while (!into.empty()) {
    const ssize_t count =
        pread(fileno(file_.get()), into.data(), into.size(), static_cast<off_t>(offset));
    if (count <= 0) Fail();
    offset += count;
    into = into.subspan(count);
  }
}

}  // namespace paceline

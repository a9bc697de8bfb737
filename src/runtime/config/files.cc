#include "runtime/config/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <fstream>
#include <sstream>
#include <system_error>

#include "paceline/errors.h"
#include "runtime/storage/file.h"

namespace paceline {

void ThrowErrno(const std::string& what) {
  throw Error(fmt::format("{}: {}", what, std::generic_category().message(errno)));
}

void MakePrivateFolder(const std::filesystem::path& folder) {
  if (is_directory(folder)) return;
  OpenFolder(folder);
  permissions(folder, std::filesystem::perms::owner_all);
}

std::filesystem::path RelativeIfBelow(const std::filesystem::path& path,
                                      const std::filesystem::path& folder) {
  const std::filesystem::path relative = path.lexically_relative(folder);
  return relative.empty() || *relative.begin() == ".." ? path : relative;
}

std::string FolderIdentity(const std::filesystem::path& folder) {
  struct stat info {};
  if (stat(folder.c_str(), &info) != 0) ThrowErrno("cannot read " + folder.string());
  return fmt::format("{}:{}", info.st_dev, info.st_ino);
}

std::string ReadFile(const std::filesystem::path& file) {
  const std::ifstream stream(file, std::ios::binary);
  if (!stream) ThrowErrno("cannot read " + file.string());
  std::ostringstream contents;
  contents << stream.rdbuf();
  return contents.str();
}

void WritePrivateFile(const std::filesystem::path& file, std::string_view contents) {
  const std::string failure = "cannot write " + file.string();
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkostemp(draft.data(), O_CLOEXEC);
  if (descriptor < 0) ThrowErrno(failure);
  const absl::Cleanup close_draft = [&] {
    close(descriptor);
    unlink(draft.c_str());
  };
  while (!contents.empty()) {
    const ssize_t written = write(descriptor, contents.data(), contents.size());
    if (written < 0) ThrowErrno(failure);
    contents.remove_prefix(written);
  }
  if (fsync(descriptor) != 0 || rename(draft.c_str(), file.c_str()) != 0) ThrowErrno(failure);
  File::SyncFolder(absolute(file).parent_path());
}

}  // namespace paceline

#include "runtime/storage/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <vector>

#include "paceline/errors.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

void CreateFolder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  const fs::path parent = fs::absolute(folder).parent_path();
  CreateFolder(parent);
  if (std::error_code error; !fs::create_directory(folder, error) && error) {
    throw Error(fmt::format("cannot create {}: {}", folder.string(), error.message()));
  }
  File::SyncFolder(parent);
}

}  // namespace

File::File(fs::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) Fail("open");
}

File::~File() {
  close(descriptor_);
  if (!claim_.empty()) unlink(claim_.c_str());
}

fs::path File::CurrentPath() const {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor_));
}

uint64_t File::Size() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) Fail("inspect");
  return status.st_size;
}

void File::Read(uint64_t offset, std::span<std::byte> out) const {
  while (!out.empty()) {
    const ssize_t count = pread(descriptor_, out.data(), out.size(), static_cast<off_t>(offset));
    if (count < 0) Fail("read");
    if (count == 0) throw Error(fmt::format("{} shrank while it was read", path_.string()));
    offset += count;
    out = out.subspan(count);
  }
}

void File::Write(uint64_t offset, std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) Fail("write");
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void File::Truncate(uint64_t size) const {
  if (ftruncate(descriptor_, static_cast<off_t>(size)) != 0) Fail("truncate");
}

void File::SyncData() const {
  if (fdatasync(descriptor_) != 0) Fail("sync");
}

bool File::IsDeleted() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) Fail("inspect");
  return status.st_nlink == 0;
}

void File::RequireNotDeleted() const {
  if (!IsDeleted()) return;
  throw Error(fmt::format("{} has been deleted, or moved to another file system", path_.string()));
}

bool File::MayHaveBeenRead() const {
  struct statvfs system {};
  if (fstatvfs(descriptor_, &system) != 0) Fail("inspect");
  return HasBeenRead() || (system.f_flag & ST_NOATIME) != 0;
}

bool File::HasBeenRead() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) Fail("inspect");
  return status.st_atim.tv_sec != 0;
}

void File::ForgetReads() const {
  const std::array<timespec, 2> accessed_and_changed{{{}, {.tv_nsec = UTIME_OMIT}}};
  if (futimens(descriptor_, accessed_and_changed.data()) != 0) Fail("set the times of");
}

void File::CopyTo(const fs::path& path) const {
  fs::copy_file(fmt::format("/proc/self/fd/{}", descriptor_), path);
}

void File::Publish(fs::path path) {
  SyncData();
  Rename(path_, path);
  path_ = std::move(path);
}

// A file system without O_DIRECT refuses the flag, and is just as durable without it.
void File::BypassCache() const { fcntl(descriptor_, F_SETFL, O_DIRECT); }

bool File::TryLock() const {
  if (flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) Fail("lock");
  return false;
}

void File::Lock() const {
  if (flock(descriptor_, LOCK_EX) != 0) Fail("lock");
}

void File::Mark() const {
  struct flock whole = {.l_type = F_RDLCK};
  if (fcntl(descriptor_, F_OFD_SETLK, &whole) != 0) Fail("lock");
}

bool File::IsMarkedByAnother() const {
  struct flock whole = {.l_type = F_WRLCK};
  if (fcntl(descriptor_, F_OFD_GETLK, &whole) != 0) Fail("inspect");
  return whole.l_type != F_UNLCK;
}

bool File::Hold() const { return TEMP_FAILURE_RETRY(flock(descriptor_, LOCK_SH)) == 0; }

bool File::ExcludeHolders() const {
  return flock(descriptor_, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

void File::ClaimAsDraftOf(const fs::path& destination) const {
  bool claimed = flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
  if (!claimed && errno != EWOULDBLOCK) {
    const fs::path claim = ClaimFile(path_);
    const int made = open(claim.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (made < 0 && errno != EEXIST) Fail("claim");
    if (made < 0) {
      throw InvalidArgument(fmt::format("another process is writing {}. If it has died, remove {}",
                                        destination.string(), claim.string()));
    }
    close(made);
    claim_ = claim;
    claimed = true;
  }
  // Between our open and our lock, the last writer may have published or removed this very file.
  struct stat opened {};
  struct stat named {};
  if (claimed && fstat(descriptor_, &opened) == 0 && stat(path_.c_str(), &named) == 0 &&
      opened.st_ino == named.st_ino) {
    return;
  }
  throw InvalidArgument(fmt::format("another process is writing {}", destination.string()));
}

void File::SyncFolder(const fs::path& folder) {
  const File file(folder, O_RDONLY | O_DIRECTORY);
  if (fsync(file.descriptor_) != 0) file.Fail("sync");
}

void File::SyncFolderAndFiles(const fs::path& folder) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.is_regular_file()) File(entry.path(), O_RDONLY).SyncData();
  }
  SyncFolder(folder);
}

void File::Fail(std::string_view action) const {
  const std::string cause = std::generic_category().message(errno);
  throw Error(fmt::format("cannot {} {}: {}", action, path_.string(), cause));
}

PartialFile::PartialFile(fs::path path, Folder folder)
    : path_(std::move(path)), file_(path_.string() + ".partial", O_WRONLY | O_CREAT | O_NOFOLLOW) {
  if (folder == Folder::kShared) file_.ClaimAsDraftOf(path_);
  file_.Truncate(0);
}

PartialFile::~PartialFile() {
  if (std::error_code ignored; file_.path() != path_) fs::remove(file_.path(), ignored);
}

File OpenFolder(const fs::path& folder) {
  CreateFolder(folder);
  return {folder, O_RDONLY | O_DIRECTORY};
}

void Rename(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) {
    throw Error(
        fmt::format("cannot rename {} to {}: {}", from.string(), to.string(), error.message()));
  }
  File::SyncFolder(fs::absolute(to).parent_path());
}

void MoveFolder(const fs::path& from, const fs::path& to, std::string_view last) {
  std::error_code refusal;
  fs::rename(from, to, refusal);
  if (!refusal) return File::SyncFolder(fs::absolute(to).parent_path());
  if (is_symlink(from)) return Rename(from, to);  // Its target's files are not ours to move.
  CreateFolder(to);
  std::vector<fs::path> entries(fs::directory_iterator(from), {});
  std::ranges::partition(entries, [&](const fs::path& entry) { return entry.filename() != last; });
  for (const fs::path& entry : entries) {
    if (is_directory(symlink_status(entry))) {
      MoveFolder(entry, to / entry.filename());
    } else {
      Rename(entry, to / entry.filename());
    }
  }
  fs::remove(from);
  File::SyncFolder(fs::absolute(from).parent_path());
}

}  // namespace paceline

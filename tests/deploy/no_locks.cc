// With LD_PRELOAD, makes the folder PACELINE_NO_LOCKS_UNDER act like a file system without flock.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

// NOLINTNEXTLINE(readability-identifier-naming): it replaces the C library's.
extern "C" __attribute__((visibility("default"))) int flock(int descriptor, int operation) {
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  const char* folder = std::getenv("PACELINE_NO_LOCKS_UNDER");  // NOLINT(concurrency-mt-unsafe)
  if (folder == nullptr || !path.starts_with(folder)) {
    return static_cast<int>(syscall(SYS_flock, descriptor, operation));
  }
  errno = ENOSYS;
  return -1;
}

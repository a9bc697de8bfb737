#include "admin/process/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include "runtime/config/files.h"

namespace paceline {

std::shared_ptr<void> MapShared(size_t bytes, const std::filesystem::path& file) {
  const int descriptor = file.empty() ? memfd_create("paceline", MFD_CLOEXEC)
                                      : open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) ThrowErrno("cannot open shared memory " + file.string());
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  void* memory = ftruncate(descriptor, static_cast<off_t>(bytes)) == 0
                     ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) ThrowErrno("cannot map shared memory " + file.string());
  return {memory, [bytes](void* mapped) { munmap(mapped, bytes); }};
}

}  // namespace paceline

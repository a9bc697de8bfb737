#include "runtime/net/descriptor.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <mutex>
#include <set>

namespace paceline {
namespace {

struct Registry {
  std::mutex mutex;
  std::set<int> uninherited;
};

Registry& All() {
  static Registry* const registry = [] {
    // The numbers stay taken in the child, since their owners may yet close them there.
    const auto in_child = [] {
      const int inert = eventfd(0, EFD_CLOEXEC);
      for (const int fd : All().uninherited) dup3(inert, fd, O_CLOEXEC);
      close(inert);
      All().mutex.unlock();
    };
    pthread_atfork([] { All().mutex.lock(); }, [] { All().mutex.unlock(); }, in_child);
    return new Registry;  // Never destroyed: sockets may outlive main().
  }();
  return *registry;
}

}  // namespace

Descriptor Descriptor::Uninherited(const std::function<int()>& open) {
  const std::scoped_lock lock(All().mutex);
  const int fd = open();
  if (fd >= 0) All().uninherited.insert(fd);
  return Descriptor(fd);
}

Descriptor::~Descriptor() {
  if (fd_ < 0) return;
  const std::scoped_lock lock(All().mutex);
  All().uninherited.erase(fd_);
  close(fd_);
}

}  // namespace paceline

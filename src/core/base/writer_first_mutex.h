#pragma once

#include <pthread.h>

#include "core/base/check.h"

namespace paceline {

// A shared mutex at which new readers queue behind a waiting writer. With std::shared_mutex,
// reads that overlap without a gap would keep a round from ever being applied.
class WriterFirstMutex {
 public:
  WriterFirstMutex() = default;
  WriterFirstMutex(const WriterFirstMutex&) = delete;
  WriterFirstMutex& operator=(const WriterFirstMutex&) = delete;

  // NOLINTBEGIN(readability-identifier-naming): the standard locks call these names.
  void lock() { PACELINE_CHECK(pthread_rwlock_wrlock(&lock_) == 0); }
  void unlock() { PACELINE_CHECK(pthread_rwlock_unlock(&lock_) == 0); }
  void lock_shared() { PACELINE_CHECK(pthread_rwlock_rdlock(&lock_) == 0); }
  bool try_lock_shared() { return pthread_rwlock_tryrdlock(&lock_) == 0; }
  void unlock_shared() { unlock(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
};

}  // namespace paceline

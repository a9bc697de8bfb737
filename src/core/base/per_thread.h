#pragma once

#include <pthread.h>

#include "core/base/check.h"

namespace paceline {

// The calling thread's T for this Tag, which is destroyed when that thread ends. exit() leaves it
// alone, where it destroys a thread_local before it runs handlers and the destructors of statics.
template <typename T, typename Tag>
T& PerThread() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key = 0;
    PACELINE_CHECK(pthread_key_create(&key, [](void* it) { delete static_cast<T*>(it); }) == 0);
    return key;
  }();
  auto* value = static_cast<T*>(pthread_getspecific(kKey));
  if (value == nullptr) {
    value = new T;
    PACELINE_CHECK(pthread_setspecific(kKey, value) == 0);
  }
  return *value;
}

}  // namespace paceline

#pragma once

#include <functional>
#include <thread>

#include "core/base/time.h"

namespace paceline {

// False if `condition` still does not hold at the timeout.
inline bool PollUntil(const std::function<bool()>& condition, Duration timeout) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace paceline

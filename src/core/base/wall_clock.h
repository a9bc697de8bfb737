#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace paceline {

inline int64_t UnixMillisNow() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// What to add to this machine's steady time, in seconds, to get Unix time.
inline double SteadyToUnixSeconds() {
  return ToSeconds(std::chrono::system_clock::now().time_since_epoch() -
                   std::chrono::steady_clock::now().time_since_epoch());
}

}  // namespace paceline

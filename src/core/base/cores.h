#pragma once

#include <sched.h>

#include <cstdint>

namespace paceline {

// The cores that this process may run on. std::thread's count ignores taskset and cpusets.
inline uint32_t UsableCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

}  // namespace paceline

#pragma once

#include <cstddef>
#include <functional>

namespace paceline {

// Runs task(0) to task(count - 1), perhaps on several threads, and returns when all are done.
using Parallel = std::function<void(size_t count, const std::function<void(size_t)>& task)>;

inline void RunInTurn(size_t count, const std::function<void(size_t)>& task) {
  for (size_t i = 0; i < count; ++i) task(i);
}

}  // namespace paceline

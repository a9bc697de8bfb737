#include "core/base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace paceline {

void FailCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: bug in Paceline: {} does not hold\n", file, line, condition);
  std::abort();
}

}  // namespace paceline

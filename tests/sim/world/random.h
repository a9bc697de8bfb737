#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "core/base/hash.h"
#include "core/base/time.h"

namespace paceline::sim {

// The standard distributions differ between libraries, and a seed must mean the same everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(Mix(seed)) {}

  uint64_t Next() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  bool OneIn(uint64_t cases) { return Below(cases) == 0; }
  bool Percent(uint64_t percent) { return percent > 0 && Below(100) < percent; }

  // Both ends are included.
  int Between(int low, int high) { return low + static_cast<int>(Below(high - low + 1)); }
  Duration Between(Duration low, Duration high) {
    return low + Duration(Below((high - low).count() + 1));
  }
  // Mostly far below `high`, so that short races and long outages both happen.
  Duration Skewed(Duration high) { return Between(0ns, high / (1 << Below(7))); }

  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return std::data(choices)[Below(choices.size())];
  }
  template <typename Container>
  auto& Among(Container& choices) {
    return choices[Below(std::size(choices))];
  }

 private:
  uint64_t state_;
};

}  // namespace paceline::sim

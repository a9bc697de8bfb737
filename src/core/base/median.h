#pragma once

#include <algorithm>
#include <vector>

namespace paceline {

// Of an even number of values, the lower of the middle two. There must be at least one.
template <typename T>
T LowerMedian(std::vector<T> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Likewise, the higher.
template <typename T>
T UpperMedian(std::vector<T> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace paceline

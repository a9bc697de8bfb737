// A set of tables by their numbers, in a string: table i is bit i % 8 of byte i / 8.
#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

namespace paceline {

inline void AddTable(std::string& set, uint32_t number) {
  if (set.size() <= number / 8) set.resize(number / 8 + 1);
  set[number / 8] = static_cast<char>(set[number / 8] | 1 << number % 8);
}

template <typename Visit>
void ForEachTable(std::string_view set, const Visit& visit) {
  for (uint32_t byte = 0; byte < set.size(); ++byte) {
    for (unsigned bits = static_cast<uint8_t>(set[byte]); bits != 0; bits &= bits - 1) {
      visit(byte * 8 + std::countr_zero(bits));
    }
  }
}

}  // namespace paceline

#pragma once

#include <cstdint>
#include <string_view>

namespace paceline {

// Stored data depends on both functions, so their results must never change.

uint64_t HashOf(std::string_view bytes, uint64_t seed = 0);

// A bijection in which every input bit reaches every output bit (the SplitMix64 finaliser).
constexpr uint64_t Mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Turns random bits into a number from 0 up to, but never reaching, 1.
constexpr double UnitInterval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace paceline

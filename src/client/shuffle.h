#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "core/base/hash.h"

namespace paceline {

// A seeded permutation of 0 to `items` - 1 that takes no memory: a Feistel network, applied again
// until its result is in range. Stored passes depend on it, so its results must never change.
class Shuffle {
 public:
  Shuffle(uint64_t items, uint64_t seed)
      : items_(items),
        key_(Mix(seed)),
        half_bits_((std::max<int>(std::bit_width(items - 1), kMinBits) + 1) / 2) {}

  uint64_t ItemAt(uint64_t position) const {
    do {
      position = Permute(position);
    } while (position >= items_);
    return position;
  }

 private:
  static constexpr int kRounds = 6;
  static constexpr int kMinBits = 8;  // A narrower network favours some orders.

  uint64_t Permute(uint64_t number) const {
    const uint64_t mask = (uint64_t{1} << half_bits_) - 1;
    uint64_t left = number >> half_bits_;
    uint64_t right = number & mask;
    for (uint64_t round = 1; round <= kRounds; ++round) {
      left = std::exchange(right, left ^ (Mix(key_ + (round << 32 | right)) & mask));
    }
    return left << half_bits_ | right;
  }

  uint64_t items_;
  uint64_t key_;
  int half_bits_;
};

}  // namespace paceline

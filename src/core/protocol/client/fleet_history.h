#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/protocol/wire/ids.h"

namespace paceline {

// How large the fleet was at each clock. A worker that trains its own data late, when the others
// have finished theirs, must weigh its n-th step as they weighed theirs.
class FleetHistory {
 public:
  // `size` workers had the fleet at clock `front`.
  void Note(uint32_t size, Clock front) {
    while (!spans_.empty() && spans_.back().size <= size) {
      front = std::max(front, spans_.back().until);
      spans_.pop_back();
    }
    spans_.push_back({size, front});
  }

  // The largest fleet from `clock` on, or else the present one.
  uint32_t SizeFrom(Clock clock) const {
    if (spans_.empty()) return 0;
    const auto covers = [&](const Span& span) { return clock < span.until; };
    return std::find_if(spans_.begin(), spans_.end() - 1, covers)->size;
  }

 private:
  struct Span {
    uint32_t size;
    Clock until;
  };
  std::vector<Span> spans_;  // Oldest first, and each smaller than the one before.
};

}  // namespace paceline

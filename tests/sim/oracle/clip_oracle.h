#pragma once

#include <algorithm>

#include "sim/world/world.h"

namespace paceline::sim {

// Holds the automatic clip to what the manual says of it, and knows nothing of how it finds spikes.
class ClipOracle {
 public:
  // Of any round that clips. `limit` is twice the running norm.
  void Judge(double norm, double factor, double limit, bool is_automatic) {
    constexpr double kSlack = 1 + 1e-9;
    const double clipped = norm * factor;
    if (is_automatic && limit > 0) {
      Require(clipped * kSlack >= std::min(norm, limit), "a norm was cut to below the limit");
      Require(clipped <= kSlack * std::max(limit, largest_), "a first spike was not cut");
      if (clipped > kSlack * limit) ++spikes_passed_;
    }
    largest_ = std::max(largest_, norm);
  }
  int spikes_passed() const { return spikes_passed_; }

 private:
  double largest_ = 0;
  int spikes_passed_ = 0;
};

}  // namespace paceline::sim

#pragma once

#include <algorithm>
#include <cstddef>

#include "core/protocol/timing/staging.h"

namespace paceline {

// With more, the first few clients would have every replica's turns, and only their links work.
constexpr size_t kFewestClientTransfers = 3;

// What is being transferred at one moment.
struct InFlight {
  size_t transfers = 0;
  size_t bytes = 0;

  void Add(size_t more) {
    ++transfers;
    bytes += more;
  }
};

// How much one end transfers at once: a few transfers, which TCP spreads over a link of any speed,
// or else the bytes that it has been seen to move within timing::kTurnHorizon.
class FlowWindow {
 public:
  explicit FlowWindow(size_t fewest) : fewest_(fewest) {}

  bool Admits(InFlight open, size_t bytes) const {
    return open.transfers < fewest_ || HasBytesFor(open, bytes);
  }
  bool HasBytesFor(InFlight open, size_t bytes) const {
    return static_cast<double>(open.bytes + bytes) <= limit_;
  }

  size_t fewest() const { return fewest_; }

  // A transfer took this long, while `crowd` bytes were in flight with its own.
  void OnFinished(size_t crowd, Duration took) {
    constexpr double kWeight = 0.125;
    constexpr double kShortestSeconds = 1e-5;
    crowd_ += kWeight * (static_cast<double>(crowd) - crowd_);
    seconds_ += kWeight * (std::max(ToSeconds(took), kShortestSeconds) - seconds_);
    limit_ = crowd_ / seconds_ * ToSeconds(timing::kTurnHorizon);  // The rate is by Little's law.
  }

 private:
  size_t fewest_;
  double crowd_ = 0;
  double seconds_ = 0;
  double limit_ = 0;
};

}  // namespace paceline

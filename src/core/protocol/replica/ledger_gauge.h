#pragma once

#include <algorithm>
#include <cstddef>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// What the ledger counts as among a shard's tables. Measuring all of it would cost more than the
// rest of a round, so that waits until the rounds may have changed it by a sixteenth.
class LedgerGauge {
 public:
  void Measure(const pb::LedgerState& state) {
    size_ = state.ByteSizeLong();
    unmeasured_ = 0;
  }
  void OnRound(size_t manifest_bytes, const pb::LedgerState& state) {
    unmeasured_ += manifest_bytes;
    const bool may_have_grown = unmeasured_ > std::max(size_, kAllowance) / 16;
    if (may_have_grown || state.version() % kRoundsPerMeasure == 0) Measure(state);
  }
  size_t bytes() const { return std::max(kCopies * size_, kAllowance) - kAllowance; }

 private:
  static constexpr size_t kCopies = 3;                   // An image takes two more.
  static constexpr size_t kAllowance = size_t{4} << 20;  // It comes out of the process's own share.
  static constexpr size_t kRoundsPerMeasure = 64;

  size_t size_ = 0;
  size_t unmeasured_ = 0;
};

}  // namespace paceline

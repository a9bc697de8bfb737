#pragma once

#include <atomic>

#include "core/protocol/wire/message.h"

namespace paceline {

// Rows that a worker keeps for later reads serve only in the epoch in which it asked for them. An
// epoch ends when a table is dropped or altered, when the job is rolled back, and at each Raise.
class ReadEpoch {
 public:
  struct Mark {
    uint64_t raised = 0;
    Version reshaped_at = 0;
    bool operator==(const Mark&) const = default;
  };

  // For whatever lets a worker expect other values than its bound does: either end of a pause, a
  // barrier, its own assignment, or more bits. Any thread may call it.
  void Raise() { ++raised_; }
  Mark At(const pb::LedgerView& view) const { return {raised_, view.reshaped_at()}; }

 private:
  std::atomic<uint64_t> raised_ = 0;
};

}  // namespace paceline

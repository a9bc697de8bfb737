// Proof from outside that nothing is lost or doubled: each step adds 1 to a row of its own in an
// additive table, and 1 to the row of each of its examples. The rows spread over all shards.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "paceline/paceline.h"

namespace paceline {

// One worker's part of the audit.
class StepAudit {
 public:
  StepAudit(uint32_t worker, Table table);

  // What the worker's next push must include. Valid until the next call.
  Update MarkStep(std::span<const Range> examples);
  // Call once for each marked step, in order.
  void RecordFate(bool saved) { expected_.push_back(saved ? 1 : 0); }
  // Steps that were saved but do not count exactly once, or were dropped but count.
  uint64_t MiscountedSteps(const std::string& job, Timeout timeout) const;

 private:
  uint64_t KeyOfStep(uint64_t step) const;

  uint32_t worker_;
  Table table_;
  uint64_t marked_ = 0;
  std::vector<uint64_t> keys_;
  std::vector<float> ones_;
  std::vector<float> expected_;
};

// How many of the first `examples` were not trained exactly `epochs` times.
uint64_t MiscountedExamples(const std::string& job, const std::string& table, uint64_t examples,
                            uint32_t epochs, Timeout timeout);

}  // namespace paceline

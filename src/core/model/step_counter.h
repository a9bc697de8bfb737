#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "core/model/key_numbering.h"
#include "core/model/slice_format.h"

namespace paceline {

// Counts the steps that push to each key of one table, which their sum no longer shows.
class StepCounter {
 public:
  // Takes rows or repeats. A key counts once for each `slice`, which is never 0.
  void Add(const Section& section, uint64_t slice);
  // Appends the repeats, if there are any, and starts again.
  void Finish(Drafts& drafts);

 private:
  struct Tally {
    uint64_t last_slice = 0;
    float steps = 0;
  };

  SectionHeader header_;
  std::optional<KeyNumbering> numbering_;
  std::vector<Tally> tallies_;  // By number.
};

// Those counts, as one table's part of a sum holds them.
class Repeats {
 public:
  explicit Repeats(std::span<const Section> sum);

  uint32_t StepsOf(uint64_t key) const {
    if (beyond_first_.empty()) return 1;
    const auto found = beyond_first_.find(key);
    return 1 + (found == beyond_first_.end() ? 0 : found->second);
  }

 private:
  absl::flat_hash_map<uint64_t, uint8_t> beyond_first_;
};

}  // namespace paceline

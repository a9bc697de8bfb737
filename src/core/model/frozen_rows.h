#pragma once

#include <functional>
#include <shared_mutex>
#include <span>
#include <vector>

#include "core/base/parallel.h"
#include "core/model/row_pages.h"

namespace paceline {

// A table's rows as they were at one moment, to be read in batches on any thread. It shares their
// memory, and copies a row only when that is about to change. Copying pages instead would make one
// round of scattered rows copy most of the table.
class FrozenRows {
 public:
  struct Entry {
    uint64_t key;
    const float* row;
    Chapter chapter;  // 0 if rows have none.
  };

  explicit FrozenRows(RowPages live);

  // Call before writing to these slots. Ignores kFresh.
  void Preserve(std::span<const Slot> slots, const Parallel& parallel);

  size_t batches() const { return copies_by_batch_.size(); }
  // The rows are valid during the call alone, and Preserve waits for it.
  void Visit(size_t batch, const std::function<void(std::span<const Entry>)>& visit) const;

  size_t copied_bytes() const;

 private:
  struct Copy {
    Slot source;
    Slot target;
  };

  const RowPages live_;
  const size_t batch_rows_;

  mutable std::shared_mutex mutex_;
  RowPages copies_;
  std::vector<bool> copied_;
  std::vector<std::vector<Copy>> copies_by_batch_;
};

}  // namespace paceline

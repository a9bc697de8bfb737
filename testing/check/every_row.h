#pragma once

#include <algorithm>
#include <span>

#include "paceline/paceline.h"

namespace paceline {

// Calls `visit(key, row)` for each key of a sparse table, in reads of a bounded size.
template <typename Visit>
void VisitRows(Observer& observer, const Table& table, std::span<const uint64_t> keys,
               Timeout timeout, const Visit& visit) {
  constexpr size_t kFloatsPerRead = 1 << 22;
  const size_t dim = table.dim;
  while (!keys.empty()) {
    const auto some = keys.first(std::min(keys.size(), kFloatsPerRead / dim + 1));
    keys = keys.subspan(some.size());
    const Read read = observer.read({{table, some}}, timeout);
    const std::span<const float> values = read[table];
    for (size_t i = 0; i < some.size(); ++i) visit(some[i], values.subspan(i * dim, dim));
  }
}

}  // namespace paceline

#pragma once

#include <memory>

#include "core/model/sparse_table.h"

namespace paceline {

// Finds the changes among a table's `rows`, which were frozen just now, by its history.
ChangeFinder FreezeChanges(const SparseTable& table, std::shared_ptr<const FrozenRows> rows,
                           int64_t clock);

}  // namespace paceline

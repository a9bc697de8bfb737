// Criteo's table has no header, but its columns have names and kinds.
#pragma once

#include "apps/train/files/row_parser.h"

namespace paceline {

inline constexpr size_t kCriteoColumns = 40;

std::vector<Column> CriteoColumns();
// Of a table that is as wide, and starts with a label. A model's earlier data settles it, and so
// does an option that names one of Criteo's columns. Otherwise the cells of its `head` must fit.
bool IsCriteos(Lines head, char separator, const ColumnOptions& options);

}  // namespace paceline

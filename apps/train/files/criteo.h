// Criteo's table has no header, but its columns have names and kinds.
#pragma once

#include "apps/train/files/row_parser.h"

namespace paceline {

inline constexpr size_t kCriteoColumns = 40;

std::vector<Column> CriteoColumns();
// Whether they have Criteo's names, and each a kind. Options may have changed some of those.
bool AreCriteos(const std::vector<Column>& columns);
// Of a table that is as wide, and starts with a label. The user may say so, and a model's earlier
// data settles it. Otherwise the categories in its `head` must be Criteo's hashes.
bool IsCriteos(Lines head, char separator, const ColumnOptions& options);

}  // namespace paceline

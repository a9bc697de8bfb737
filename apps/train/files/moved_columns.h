// With no header, a column goes by its number. So one that is put in or taken out before the end
// gives the columns behind it the weights of others. Only the values can show that.
#pragma once

#include <string_view>

#include "apps/train/files/columns.h"

namespace paceline {

// The key that tells most of a cell if that column has it, or nothing if it gives no feature.
using KeyOfCell = std::function<std::optional<uint64_t>(const Column&, std::string_view)>;

// Throws if the table's width has changed, and an earlier column's values are now another's.
void RequireColumnsInPlace(const ColumnOptions& options, std::span<const Column> columns,
                           const KeyOfCell& key_of);

}  // namespace paceline

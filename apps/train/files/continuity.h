// A feature's key is made from its column's name and kind, so all of a model's files must agree on
// those.
#pragma once

#include "apps/train/files/columns.h"

namespace paceline {

// Throws if the file would train, or be scored by, other weights than the data before it.
void RequireContinuity(const ColumnOptions& options, const TableLayout& layout);
// A short file may not show whether a column's commas separate values or belong to numbers.
// Nor must an option cost a column the weights that it has.
void ReadAsBefore(const ColumnOptions& options, TableLayout& layout);
// For the next file.
void NoteFile(const TableLayout& layout, EarlierData& earlier);

}  // namespace paceline

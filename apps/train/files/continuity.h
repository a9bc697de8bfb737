// A feature's key is made from its column's name and kind, so all of a model's files must agree on
// those.
#pragma once

#include "apps/train/files/columns.h"

namespace paceline {

// Gives a table's columns the names and kinds that they had before. Options then change them.
void Inherit(const ColumnOptions& options, TableLayout& layout);
// Throws if the file would train, or be scored by, other weights than the data before it.
void RequireContinuity(const ColumnOptions& options, const TableLayout& layout);
// For the next file.
void NoteFile(const TableLayout& layout, EarlierData& earlier);

}  // namespace paceline

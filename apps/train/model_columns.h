// A model keeps the columns that it was last trained on, so that new files are scored alike.
#pragma once

#include "apps/train/files/columns.h"
#include "apps/train/train_options.h"

namespace paceline {

void SaveColumns(Worker& worker, const TrainOptions& options, const TableLayout& layout);
// None if it was not trained on a table.
TableLayout LoadColumns(Observer& observer, const TrainOptions& options);

}  // namespace paceline

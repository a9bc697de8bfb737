// Between the public options of a table and the spec that a job stores.
#pragma once

#include "core/model/table_spec.h"
#include "paceline/paceline.h"

namespace paceline {

// Of a sparse table if `shape` has a dim, and of a dense one if it has a size. Throws
// InvalidArgument, naming the option at fault.
pb::TableSpec MakeSpec(const Table& shape, const TableOptions& options);
// Options that make this spec again. The optimizer is a NamedOptimizer.
TableOptions OptionsOf(const pb::TableSpec& spec);
Table TableOf(const pb::TableSpec& spec);

void SortByName(std::vector<TableInfo>& tables);

}  // namespace paceline

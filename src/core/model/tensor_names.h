// The names that a table's tensors have in an export.
#pragma once

#include <string>

#include "core/model/table_spec.h"

namespace paceline {

constexpr const char* kKeysSuffix = ".keys";
constexpr const char* kValuesSuffix = ".values";
constexpr const char* kRemovedSuffix = ".removed";

// Why no export could hold this new table beside the others. Empty if it can.
std::string NameClash(const pb::TableSpec& spec, const Catalog& others);

}  // namespace paceline

// Apart from the public headers, whose Initializer is another type than the model's.
#pragma once

#include <span>
#include <vector>

#include "core/model/table_spec.h"

namespace paceline {

std::vector<float> InitialRows(const pb::TableSpec& spec, std::span<const uint64_t> keys);

}  // namespace paceline

#pragma once

#include <cstdint>
#include <map>

#include "core/model/table_spec.h"

namespace paceline {

// For the few tables that have any: the clocks by which only their own rows have aged.
using ExtraClocks = std::map<TableId, int64_t>;

// The clocks by which rows age.
struct AgeClocks {
  int64_t common = 0;
  ExtraClocks extra = {};

  int64_t Of(TableId table) const {
    const auto found = extra.find(table);
    return found == extra.end() ? common : common + found->second;
  }
};

}  // namespace paceline

#pragma once

#include <string>
#include <string_view>

#include "admin/status/rates.h"

namespace paceline {

// At most 24 lines, however large the job.
std::string StatusScreen(const Report& report, const Rates& rates);

// Users name workers and tables, and a terminal would obey control characters in those names.
std::string Printable(std::string_view text);

}  // namespace paceline

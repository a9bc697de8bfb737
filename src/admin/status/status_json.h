#pragma once

#include <nlohmann/json.hpp>

#include "admin/status/rates.h"

namespace paceline {

// What `paceline status --json` prints. A figure that no node could tell is null.
nlohmann::json StatusJson(const Report& report);
nlohmann::json RatesJson(const Rates& rates);
nlohmann::json SettingsJson(const pb::Settings& settings);

}  // namespace paceline

#pragma once

#include <nlohmann/json.hpp>

#include "testing/check/checker.h"

namespace paceline::history {

nlohmann::ordered_json ToJson(const Verdict& verdict);

}  // namespace paceline::history

#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace paceline {

// One line. Bytes of users' text that are not UTF-8 are replaced.
inline void PrintJson(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace paceline

#pragma once

#include <string_view>

namespace paceline {

// The one error of an outcome after which the command may have been applied.
constexpr std::string_view kOutcomeForgotten =
    "the command is too old for the job to say whether it ran";

}  // namespace paceline

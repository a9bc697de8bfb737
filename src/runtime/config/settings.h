#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Settings go by their field names, in job files and on the command line alike.

// Throws InvalidArgument for an unknown name, or a value that is out of range.
void SetSetting(pb::Settings& settings, std::string_view name, double value);
// From NAME=VALUE pairs.
pb::Settings ParseSettings(const std::vector<std::string>& assignments);
// Those that are set.
std::vector<std::pair<std::string, double>> ListSettings(const pb::Settings& settings);

}  // namespace paceline

#pragma once

#include <map>
#include <string>

#include "client/driver.h"

namespace paceline {

// Throws InvalidArgument unless the worker may report these beside those that it has reported.
void CheckMetrics(const std::map<std::string, double>& metrics, Driver& driver);

}  // namespace paceline

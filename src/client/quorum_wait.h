#pragma once

#include <span>

#include "client/driver.h"

namespace paceline {

// A dense table under an optimizer.
bool IsTower(const pb::TableSpec& spec);

// If the open step is about to read a tower, waits until the fleet's last steps are in it. It gives
// up in time for the read's `deadline`.
void AwaitQuorum(Driver& driver, std::span<const TableKeys> tables, Deadline deadline);

}  // namespace paceline

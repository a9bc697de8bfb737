#pragma once

#include <string>

#include "admin/status/maintenance.h"

namespace paceline {

// Restarts each server and coordinator that is running, and waits for it to catch up before the
// next. `timeout` is for one node.
void RestartInTurn(const std::string& job, Duration timeout, const Narrate& narrate);

}  // namespace paceline

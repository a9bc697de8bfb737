#pragma once

#include <string>

#include "runtime/config/job.h"

namespace paceline {

// Runs the job's coordinator of this name, until SIGINT or SIGTERM.
void RunCoordinator(const Job& job, const std::string& name);

}  // namespace paceline

#pragma once

#include <string>

#include "core/base/time.h"

namespace paceline {

struct JobAccess {
  std::string path;        // A local cluster's folder, or a job file.
  Duration timeout = 30s;  // For each round that must commit.
  std::string author;      // For the job's list of events.
};

}  // namespace paceline

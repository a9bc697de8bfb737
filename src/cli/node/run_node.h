#pragma once

#include <functional>
#include <string>

#include "job/job.h"

namespace paceline {

// What `server` and `coordinator` share: loads the job as the node `name` sees it, and calls `run`.
int RunNode(const std::string& job_path, const std::string& name,
            const std::function<void(const Job&, const std::string&)>& run);

}  // namespace paceline

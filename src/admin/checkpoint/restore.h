#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/job_access.h"

namespace paceline {

enum class RestoreInto : uint8_t { kEmptyJob, kAnyJob };

// By pass: the files that came after the checkpoint.
using UndoneFiles = std::map<std::string, std::vector<std::string>>;

// Loads a checkpoint into a running job of any shard count. Throws InvalidArgument, having changed
// nothing, if the checkpoint is damaged or the job is not as `into` says. After any other failure
// the job admits no worker until the call is repeated.
UndoneFiles RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access,
                              RestoreInto into = RestoreInto::kEmptyJob);

}  // namespace paceline

#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/job_access.h"

namespace paceline {

// A job can go back whole unless that undoes the own batches of some workers that have ended, while
// others run.
enum class RestoreInto : uint8_t { kEmptyJob, kJobThatCanGoBackWhole, kAnyJob };

// By pass: the files that came after the checkpoint.
using UndoneFiles = std::map<std::string, std::vector<std::string>>;

struct Undone {
  UndoneFiles files;
  UndoneFiles excluded;  // The paths that are excluded, though the checkpoint has trained on them.
  std::vector<std::string> ended_workers;  // With batches of their own since the checkpoint.
  uint32_t shards = 0;                     // The job's.
};

// Loads a checkpoint into a running job of any shard count. Throws InvalidArgument, having changed
// nothing, if the checkpoint is damaged or the job is not as `into` says. After any other failure
// the job admits no worker until the call is repeated.
Undone RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access,
                         RestoreInto into = RestoreInto::kEmptyJob);

}  // namespace paceline

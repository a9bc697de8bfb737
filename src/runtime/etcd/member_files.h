#pragma once

#include <filesystem>
#include <string>

#include "core/protocol/hosts/record_floor.h"

namespace paceline {

struct MemberFiles {
  RecordFloor floor;  // Empty if they hold no record of this job.
  bool damaged = false;
  std::string other_key;  // One that was written lately, and is not this job's.
};

// Reads a job's last commit record out of an etcd member's folder. Etcd itself tells nothing
// without a majority, and would serve a damaged database as it is.
MemberFiles ReadMemberFiles(const std::filesystem::path& data_dir, const std::string& job_id);

}  // namespace paceline

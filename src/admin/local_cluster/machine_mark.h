// Keeps two machines that share a local cluster's folder from both running it. Neither process ids
// nor locks need reach from one to the other, so the one that runs it leaves a file until `down`.
// A second file keeps `mv` from taking the folder to another file system meanwhile.
#pragma once

#include "runtime/config/job.h"

namespace paceline {

// Both throw InvalidArgument if another machine may be running the job.
void RequireNoOtherMachine(const Job& job);
void MarkThisMachine(const Job& job);

// Whether the job has been started since its last `down`.
bool HasMachineMark(const Job& job);
void RemoveMachineMarks(const Job& job);

}  // namespace paceline

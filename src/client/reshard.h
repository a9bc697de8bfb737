// An operator's part in a reshard, which the job carries out by itself once it has begun.
#pragma once

#include <functional>
#include <string>

#include "client/operator.h"
#include "runtime/config/job.h"

namespace paceline {

// Of an active coordinator that can commit.
pb::Status AwaitCommittingJob(Operator& connection, Timeout timeout);
uint32_t ShardsIn(const pb::Status& status);
// Each copy of a job's folder numbers its plans by itself, so only the servers tell them apart.
// Throws InvalidArgument unless the file's servers include all that hold the job.
void RequireItsServers(const Job& job, const pb::Status& status);
// Throws InvalidArgument if the hosts that have both old and new servers lack the memory for both.
void RequireRoomForBothLayouts(const Job& job, const pb::Status& status);

// Returns once the job has moved to its next servers, which must run. Throws Error if the job gives
// that up. `narrate` hears of each change in its progress.
void MoveToNextServers(Operator& connection, const Job& job, Timeout timeout,
                       const std::string& author,
                       const std::function<void(const std::string&)>& narrate);

}  // namespace paceline

// `mv` takes a running job to another file system by copying its folder and deleting it. The steps
// that were saved in between are then only in the deleted files, which the old replicas keep open.
// Without a log, all steps are only in those replicas' memory.
#pragma once

#include "core/base/time.h"
#include "runtime/config/job.h"

namespace paceline {

// Whether old replicas have left their deleted files beside the job's former folder.
bool HasRescuedFiles(const Job& job);
void RemoveRescuedFiles(const Job& job);
// Removes the links that servers have made since the folder was copied: all, or those of one. A
// copy leaves those of its original alone.
void RemoveLinks(const Job& job, const std::string& server = "");

// Pauses the old replicas, and puts their files in place of the copies, which it sets aside. Of a
// replica that has ended, it takes those written out. It may be repeated. Throws Error if a saved
// step may be in none of those files, or it cannot write them.
void RescueDeletedFiles(const Job& job);
// For a job without a log: pauses the old coordinators, and has the old replicas save in this
// folder. It may be repeated. Throws Error if a step may be missing, and the old job then runs on.
void RescueMemory(const Job& job, Duration timeout);

}  // namespace paceline

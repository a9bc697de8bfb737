// `mv` takes a running job to another file system by copying its folder and deleting it. The steps
// that were saved in between are then only in the deleted files, which the old replicas keep open.
#pragma once

#include "runtime/config/job.h"

namespace paceline {

// Pauses the old replicas, and puts their files in place of the copies, which it sets aside. It may
// be repeated. Throws Error if a saved step may be in none of those files, or it cannot write them.
void RescueDeletedFiles(const Job& job);

}  // namespace paceline

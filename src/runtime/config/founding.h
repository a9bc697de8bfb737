// Empty disks look the same on a job's first day and after all of them are lost. So a mark beside
// the job file, apart from the data, says that the job has been founded.
#pragma once

#include "runtime/config/job.h"

namespace paceline {

bool IsMarkedAsFounded(const Job& job);
// Whether the lack of a mark shows that the job is new. A folder that cannot keep one shows
// nothing, and an old one may have been put back from a copy, such as a machine's image.
bool MayFoundItself(const Job& job);
// Does nothing in a folder that cannot keep it.
void MarkAsFounded(const Job& job);
// For a caller that will come again, and that a full disk must not stop.
void TryToMarkAsFounded(const Job& job);

}  // namespace paceline

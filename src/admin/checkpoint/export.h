#pragma once

#include <filesystem>
#include <vector>

#include "admin/checkpoint/checkpoint.h"
#include "admin/checkpoint/job_access.h"
#include "runtime/exports/export_writer.h"

namespace paceline {

// With `since`, which is as for ExportChain::Complete, each writes an increment.
using Since = std::vector<std::filesystem::path>;

Exported ExportCheckpoint(const Checkpoint& checkpoint, const std::filesystem::path& file,
                          const Since& since = {}, bool averaged = false);
// Goes through a checkpoint beside the file, since the header must count the rows first.
Exported ExportJob(const JobAccess& access, const std::filesystem::path& file,
                   const Since& since = {}, bool averaged = false);
Exported ExportAgain(const ExportChain& chain, const std::filesystem::path& file,
                     const Since& since = {});

}  // namespace paceline

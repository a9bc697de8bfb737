// How any command finds the processes of a local cluster.
#pragma once

#include <optional>
#include <string_view>

#include "admin/process/process.h"
#include "runtime/config/job.h"

namespace paceline {

std::filesystem::path PidFile(const Job& job, std::string_view name);
// Kills the process if it cannot.
void WritePidFile(const std::filesystem::path& file, const Process& process);
// None unless the process is running.
std::optional<Process> ReadPidFile(const std::filesystem::path& file);

}  // namespace paceline

// How any command finds the processes of a local cluster.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/process/process.h"
#include "runtime/config/job.h"

namespace paceline {

// No node can have these names. The checkpointer has a pid file for as long as it is meant to run.
constexpr std::string_view kSupervisor = "_supervisor";
constexpr std::string_view kCheckpointer = "_checkpointer";

std::filesystem::path PidFile(const Job& job, std::string_view name);
// Leaves no process that the file does not name, whether it fails or is killed.
void SpawnWithPidFile(const Launch& launch, const std::filesystem::path& file);
// None unless the process is running.
std::optional<Process> ReadPidFile(const std::filesystem::path& file);

// Every name that has a pid file, also those that the job file no longer has.
std::vector<std::string> NamesWithPidFiles(const Job& job);
// Whether nodes run from the job's folder, though no pid file names a process that we can see: they
// are in another container, or the files are gone.
bool RunsOutOfSight(const Job& job);
// Throws InvalidArgument if so.
void RequireInSight(const Job& job);
// The processes that still run in a deleted folder, of which this one is a copy. That is what `mv`
// leaves when it takes a running job to another file system.
std::vector<Process> LeftBehind(const Job& job);
std::optional<Process> FindLeftBehind(const Job& job, std::string_view name);

}  // namespace paceline

// Tells a local cluster's folder from its copies, whose job files lead to the same nodes.
//
// The file `home` says where the job was last started. If the job is still there, any other folder
// is a copy. If it is not, this folder may have been moved, and counts as the job's own unless
// another's nodes hold the job's addresses.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "runtime/config/job.h"
#include "runtime/storage/file.h"

namespace paceline {

constexpr const char* kHomeFileName = "home";

void RecordHome(const Job& job);
// Whether this is the very folder that it was last started from, under any name.
bool IsAtHome(const Job& job);
// Another folder that still holds the job, and was its home when this one was copied.
std::optional<std::filesystem::path> OriginalOf(const Job& job);
// Whether it is a copy under another name, and the original is gone, as after `mv` across disks.
bool HasOutlivedItsOriginal(const Job& job);

// Has a local cluster's node run in the job's folder, and name the files there by relative paths.
// So it follows a rename, and never meets another job's files under the old name.
void EnterFolder(Job& job);

// A node holds this from before it listens. Null unless the job is a local cluster.
std::unique_ptr<File> MarkAsRunning(const Job& job);
bool IsRunningFromItsFolder(const Job& job);
// Whether a process on this machine listens there.
bool IsInUse(const std::string& address);
// An address of a server or coordinator that is in use, though no node runs from this folder.
std::optional<std::string> AddressHeldElsewhere(const Job& job);

// Throws InvalidArgument for a copy. A job file without the data is meant to lead to the original.
void RequireOwnJob(const Job& job);

}  // namespace paceline

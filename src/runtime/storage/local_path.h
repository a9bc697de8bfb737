#pragma once

#include <filesystem>

namespace paceline {

// Throws InvalidArgument for a URL, which the system would take for a folder named `s3:`. Call it
// on every path that a user gives, before anything is made.
void RequireLocalPath(const std::filesystem::path& path);
// The same from any working folder. Only links before a ".." are followed, so a name that is a link
// keeps its meaning. Workers spell their files so: see whole_path in python/paceline/_files.
std::filesystem::path WholePath(const std::filesystem::path& path);

}  // namespace paceline

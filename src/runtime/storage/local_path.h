#pragma once

#include <filesystem>

namespace paceline {

// Throws InvalidArgument for a URL, which the system would take for a folder named `s3:`. Call it
// on every path that a user gives, before anything is made.
void RequireLocalPath(const std::filesystem::path& path);

}  // namespace paceline

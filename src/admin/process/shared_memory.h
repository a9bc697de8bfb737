#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

namespace paceline {

// Zeroed memory that other processes see too: those that map the same file, which is made if it is
// not there, or with no file those that this one forks.
std::shared_ptr<void> MapShared(size_t bytes, const std::filesystem::path& file = {});

}  // namespace paceline

// The lowest limits on this process's control groups and those above them, in cgroup v1 and v2.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace paceline {

// Bytes past which the process is killed or throttled. `root` holds proc and sys.
std::optional<uint64_t> CgroupMemoryLimit(const std::filesystem::path& root = "/");
std::optional<uint64_t> CgroupThreadLimit(const std::filesystem::path& root = "/");

}  // namespace paceline

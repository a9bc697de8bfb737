#include "runtime/config/cgroup.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>
#include <vector>

namespace paceline {
namespace {

namespace fs = std::filesystem;

std::optional<uint64_t> Lowest(const fs::path& root, const std::string& controller,
                               const std::vector<std::string>& files) {
  std::optional<uint64_t> lowest;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // ID:CONTROLLERS:PATH. Version 2 names no controllers, and version 1 mounts by their names.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const std::set<std::string> controllers = absl::StrSplit(fields.at(1), ',', absl::SkipEmpty());
    if (!controllers.empty() && !controllers.contains(controller)) continue;
    // A container may see its host's path, with its own group mounted at the top.
    fs::path folder = root / "sys/fs/cgroup" / fields[1];
    for (const fs::path& name : fs::path(fields.at(2))) {
      folder /= name.relative_path();
      for (const std::string& file : files) {
        uint64_t limit = 0;  // A file that is absent or says "max" sets none.
        if (std::ifstream(folder / file) >> limit) lowest = std::min(limit, lowest.value_or(limit));
      }
    }
  }
  return lowest;
}

}  // namespace

std::optional<uint64_t> CgroupMemoryLimit(const fs::path& root) {
  return Lowest(root, "memory", {"memory.max", "memory.high", "memory.limit_in_bytes"});
}

std::optional<uint64_t> CgroupThreadLimit(const fs::path& root) {
  return Lowest(root, "pids", {"pids.max"});
}

}  // namespace paceline

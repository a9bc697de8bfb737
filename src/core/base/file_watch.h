#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <tuple>
#include <utility>
#include <vector>

namespace paceline {

// Notices when files are rewritten, replaced or removed. Make it before reading them.
class FileWatch {
 public:
  explicit FileWatch(std::vector<std::filesystem::path> files)
      : files_(std::move(files)), seen_(Look()) {}

  // Since the last call.
  bool Changed() {
    const Stamps before = std::exchange(seen_, Look());
    return before != seen_;
  }

 private:
  using Stamps = std::vector<std::tuple<ino_t, off_t, time_t, long>>;

  Stamps Look() const {
    Stamps stamps;
    for (const std::filesystem::path& file : files_) {
      struct stat status {};
      stat(file.c_str(), &status);
      stamps.emplace_back(status.st_ino, status.st_size, status.st_ctim.tv_sec,
                          status.st_ctim.tv_nsec);
    }
    return stamps;
  }

  std::vector<std::filesystem::path> files_;
  Stamps seen_;
};

}  // namespace paceline

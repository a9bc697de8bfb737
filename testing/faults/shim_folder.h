#pragma once

#include <filesystem>
#include <random>

#include "admin/process/process.h"

namespace paceline {

// Holds the shim: a library that, once preloaded, lets us cut a process off or fail its disk.
class ShimFolder {
 public:
  explicit ShimFolder(std::filesystem::path folder);

  void Preload(Launch& launch) const;
  // `fault` is one of those in shim/conventions.h.
  void SetFault(pid_t pid, const char* fault, bool on) const;
  // Does to the files what a power cut would. Their writers must be dead.
  void LoseUnsyncedWrites(std::mt19937_64& random) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace paceline

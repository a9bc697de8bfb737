#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "runtime/storage/folder_disk.h"

namespace paceline {

// Says how much memory a replica's files need, if loading them is about to take more than it has.
// The system might kill it without a word, and again at each start.
//
// Releases up to 0.10.0 logged rounds that did not fit, so on their files it also ends the process.
// Later files fit unless `memory_mb` was lowered, and the machine may well have more than that.
class LoadingGuard {
 public:
  LoadingGuard(uint64_t memory_bytes, const FolderDisk& disk);

  // A round is about to take so much more.
  void Expect(size_t bytes);
  void End() { thread_ = {}; }

 private:
  void Watch(const std::stop_token& stop, int64_t memory_bytes, bool exits) const;

  std::atomic<int64_t> expected_bytes_ = 0;  // In all.
  std::jthread thread_;
};

}  // namespace paceline

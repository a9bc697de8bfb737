#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "admin/process/shared_memory.h"

namespace paceline::bench {

// Memory that a benchmark shares with its worker processes, to steer and watch them for free.
class Switchboard {
 public:
  // One for each worker on this machine.
  struct alignas(64) Line {
    // To the worker.
    std::atomic<double> start_at;  // On the steady clock; 0 until every worker has joined.
    std::atomic<bool> stop;
    std::atomic<bool> hung;
    // From the worker.
    std::atomic<bool> joined;
    std::atomic<pid_t> pid;
    std::atomic<bool> hanging;
    std::atomic<int64_t> clock;
    std::atomic<int64_t> bound;
    std::atomic<uint64_t> pushed;
    std::atomic<uint64_t> acknowledged;
    std::atomic<uint64_t> dropped;
  };

  // Makes the file, full of zeros, if it is not there.
  Switchboard(const std::filesystem::path& file, size_t workers)
      : workers_(workers),
        memory_(std::static_pointer_cast<Line>(MapShared(workers * sizeof(Line), file))) {}

  std::span<Line> lines() const { return {memory_.get(), workers_}; }

 private:
  size_t workers_;
  std::shared_ptr<Line> memory_;
};

}  // namespace paceline::bench

#pragma once

#include <thread>

#include "runtime/config/job.h"

namespace paceline {

// Keeps the ceiling of the process's buffers, which hold its tables too, at what the rest of the
// process leaves of the server's memory.
class BufferLimiter {
 public:
  // The job must outlive it.
  BufferLimiter(const Job& job, const ServerSpec& spec);

 private:
  std::jthread thread_;
};

}  // namespace paceline

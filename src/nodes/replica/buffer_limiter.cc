#include "nodes/replica/buffer_limiter.h"

#include <malloc.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "core/base/block_pool.h"
#include "nodes/replica/capacity.h"

namespace paceline {
namespace {

// Left for what comes without asking: a round from a peer, and the rows that it adds or has copied.
constexpr int64_t kMemoryPerSpareByte = 8;
constexpr Duration kLongGap = 1s;
// Near the limit, since lists of keys can take that eighth in a few rounds.
constexpr Duration kShortGap = 10ms;
constexpr Duration kTrimGap = 200ms;

// Returns what the rest of the process takes.
int64_t Limit(int64_t memory) {
  BlockPool& pool = BlockPool::OfProcess();
  const int64_t rest = std::max<int64_t>(ResidentBytes() - pool.backed_bytes(), 0);
  pool.SetCeiling(memory - memory / kMemoryPerSpareByte - rest);
  pool.ReleaseUnneeded();
  return rest;
}

void Follow(const std::stop_token& stop, const Job& job, const ServerSpec& spec) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  while (!stop.stop_requested()) {
    const auto memory = static_cast<int64_t>(MemoryOf(job, spec));  // A control group's may change.
    const bool is_near = ResidentBytes() > memory / 4;
    const Duration gap = is_near ? kShortGap : kLongGap;
    for (Duration waited{}; waited < kLongGap && !stop.stop_requested(); waited += gap) {
      const bool has_large_heap = Limit(memory) > memory / kMemoryPerSpareByte;
      const bool is_short = BlockPool::OfProcess().free_bytes() < memory / kMemoryPerSpareByte;
      // The heap keeps what those lists have freed.
      if (has_large_heap && is_short && waited % kTrimGap == 0s) malloc_trim(0);
      pause.wait_for(lock, stop, gap, [] { return false; });
    }
  }
}

}  // namespace

BufferLimiter::BufferLimiter(const Job& job, const ServerSpec& spec) {
  Limit(static_cast<int64_t>(MemoryOf(job, spec)));
  thread_ = std::jthread(Follow, std::cref(job), spec);
}

}  // namespace paceline

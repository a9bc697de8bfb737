#include "nodes/replica/loading_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "core/base/block_pool.h"
#include "nodes/replica/capacity.h"

namespace paceline {
namespace {

constexpr Duration kGap = 1ms;
// For what the process takes between two looks.
constexpr int64_t kMemoryPerMarginByte = 32;
// With less, the program alone could reach the limit.
constexpr uint64_t kLeastMemory = uint64_t{128} << 20;

}  // namespace

LoadingGuard::LoadingGuard(uint64_t memory_bytes, const FolderDisk& disk) {
  if (memory_bytes < kLeastMemory) return;
  thread_ = std::jthread(
      [this, memory_bytes, exits = disk.IsOfEarlierRelease()](const std::stop_token& stop) {
        Watch(stop, static_cast<int64_t>(memory_bytes), exits);
      });
}

void LoadingGuard::Expect(size_t bytes) {
  const BlockPool& pool = BlockPool::OfProcess();
  expected_bytes_ = pool.backed_bytes() + static_cast<int64_t>(bytes);
}

void LoadingGuard::Watch(const std::stop_token& stop, int64_t memory_bytes, bool exits) const {
  const int64_t own_bytes = ResidentBytes();
  while (ResidentBytes() < memory_bytes - memory_bytes / kMemoryPerMarginByte) {
    if (stop.stop_requested()) return;
    std::this_thread::sleep_for(kGap);
  }
  // A record has its buffer before it is read.
  const int64_t buffers = std::max(BlockPool::OfProcess().backed_bytes(), expected_bytes_.load());
  const int64_t needed = std::max(own_bytes + buffers, memory_bytes);
  spdlog::error(
      "this replica's snapshot and log need about {} MB of memory to load, and it has {} MB. Keep "
      "its folder, and give the servers memory_mb = {} in the job file, with that much memory",
      needed >> 20, memory_bytes >> 20, 2 * needed >> 20);
  if (exits) std::_Exit(EXIT_FAILURE);
}

}  // namespace paceline

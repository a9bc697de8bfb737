#pragma once

#include <cstddef>
#include <vector>

#include "core/base/parallel.h"

namespace paceline {

// Below this much data, waking other threads costs about as much as it saves.
constexpr size_t kMinParallelBytes = size_t{2} << 20;

// Runs task(0) to task(count - 1), which go through `bytes` in all.
template <typename Task>
void ShareWork(const Parallel& parallel, size_t bytes, size_t count, const Task& task) {
  if (bytes >= kMinParallelBytes && count > 1) return parallel(count, task);
  for (size_t i = 0; i < count; ++i) task(i);
}

// Runs `work` on each job. Large jobs go one by one and may share their own work; the small ones,
// which will not, run beside each other. So calls to `parallel` never nest.
template <typename Jobs, typename Work>
void ShareJobs(const Parallel& parallel, Jobs& jobs, const Work& work) {
  size_t small_bytes = 0;
  for (auto& job : jobs) {
    if (job.bytes >= kMinParallelBytes) {
      work(job, parallel);
    } else {
      small_bytes += job.bytes;
    }
  }
  const Parallel in_turn = RunInTurn;
  ShareWork(parallel, small_bytes, jobs.size(), [&](size_t i) {
    if (jobs[i].bytes < kMinParallelBytes) work(jobs[i], in_turn);
  });
}

}  // namespace paceline

#include "model/summer.h"

#include <algorithm>

#include "model/sums.h"
#include "model/work_sharing.h"

namespace paceline {

struct Summer::Sum {
  std::pair<TableId, uint32_t> place;
  bool touched = false;
  Sections queued;
  DenseSum dense;
  SparseSum sparse;
};

Summer::Summer(ShardIndex /*shard*/, Parallel parallel) : parallel_(std::move(parallel)) {}
Summer::Summer(Summer&&) noexcept = default;
Summer& Summer::operator=(Summer&&) noexcept = default;
Summer::~Summer() = default;

void Summer::Add(std::span<const Payload> slices) {
  struct Job {
    Sum* sum;
    bool dense;
    size_t bytes = 0;
  };
  absl::InlinedVector<Job, 4> jobs;
  for (const Payload& slice : slices) {
    for (const Section& section : DecodeSlice(slice)) {
      std::unique_ptr<Sum>& sum = sums_[{section.table, section.first}];
      if (!sum) sum = std::make_unique<Sum>();
      sum->place = {section.table, section.first};
      if (!std::exchange(sum->touched, true)) touched_.push_back(sum.get());
      if (sum->queued.empty()) jobs.push_back({sum.get(), section.kind == SectionKind::kDense});
      sum->queued.push_back(section);
    }
  }
  for (Job& job : jobs) {
    for (const Section& section : job.sum->queued) job.bytes += section.bytes();
    // A dense page is not split among threads, so it must run beside the others.
    if (job.dense) job.bytes = std::min(job.bytes, kMinParallelBytes - 1);
  }
  ShareJobs(parallel_, jobs, [](const Job& job, const Parallel& parallel) {
    if (job.dense) {
      job.sum->dense.Add(job.sum->queued);
    } else {
      job.sum->sparse.Add(job.sum->queued, parallel);
    }
    job.sum->queued.clear();
  });
}

Payload Summer::Finish() {
  Drafts drafts;
  std::ranges::sort(touched_, {}, &Sum::place);
  for (Sum* sum : std::exchange(touched_, {})) {
    sum->touched = false;
    sum->dense.Finish(drafts);
    sum->sparse.Finish(drafts);
  }
  return LayOutSlice(drafts);
}

}  // namespace paceline

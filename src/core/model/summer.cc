#include "core/model/summer.h"

#include <algorithm>

#include "core/model/optimizer.h"
#include "core/model/step_counter.h"
#include "core/model/sums.h"
#include "core/model/work_sharing.h"
#include "paceline/errors.h"

namespace paceline {

bool CountsSteps(const pb::TableSpec& spec) {
  return AdmitsByCount(spec) || spec.max_rows() > 0 ||
         (spec.dim() != 0 && StateOf(spec.optimizer()).by_share);
}

struct Summer::Sum {
  std::pair<TableId, uint32_t> place;
  bool touched = false;
  std::pair<bool, uint32_t> shape;         // Whether it is dense, and its size or width.
  Encoding coarsest = Encoding::kFloat32;  // That all of its parts allow.
  Sections queued;
  DenseSum dense;
  SparseSum sparse;
  std::vector<std::pair<Section, uint64_t>> to_count;  // With the number of its slice.
  StepCounter counter;
};

std::set<TableId> CountedTables(const Catalog& catalog) {
  std::set<TableId> counted;
  for (const auto& [id, spec] : catalog) {
    if (CountsSteps(spec)) counted.insert(id);
  }
  return counted;
}

std::set<TableId> CountedTables(std::span<const Payload> slices, const Catalog& catalog) {
  std::set<TableId> counted;
  for (const Payload& slice : slices) {
    for (const Section& section : DecodeSlice(slice)) {
      const auto table = catalog.find(section.table);
      if (table != catalog.end() && CountsSteps(table->second)) counted.insert(section.table);
    }
  }
  return counted;
}

Summer::Summer(ShardIndex /*shard*/, Parallel parallel) : parallel_(std::move(parallel)) {}
Summer::Summer(Summer&&) noexcept = default;
Summer& Summer::operator=(Summer&&) noexcept = default;
Summer::~Summer() = default;

Summer::Sum* Summer::Touch(const SectionHeader& section) {
  std::unique_ptr<Sum>& sum = sums_[{section.table, section.first}];
  if (!sum) sum = std::make_unique<Sum>();
  sum->place = {section.table, section.first};
  const std::pair shape{section.kind == SectionKind::kDense, section.shape};
  if (!std::exchange(sum->touched, true)) {
    touched_.push_back(sum.get());
    sum->shape = shape;
    sum->coarsest = Encoding::kFloat8;
  }
  if (shape != sum->shape) throw InvalidArgument("two slices give one table different shapes");
  return sum.get();
}

void Summer::Add(std::span<const Payload> slices, const std::set<TableId>& counted) {
  struct Job {
    Sum* sum;
    bool dense;
    size_t bytes = 0;
  };
  absl::InlinedVector<Job, 4> jobs;
  for (const Payload& slice : slices) {
    ++slices_;
    for (const Section& section : DecodeSlice(slice)) {
      const bool has_rows = section.kind != SectionKind::kRepeats;
      const bool counts = counted.contains(section.table);
      if (!has_rows && !counts) continue;
      Sum* sum = Touch(section);
      if (sum->queued.empty() && sum->to_count.empty()) {
        jobs.push_back({sum, section.kind == SectionKind::kDense});
      }
      if (has_rows) {
        sum->queued.push_back(section);
        sum->coarsest = std::min(sum->coarsest, section.coarsest);
      }
      if (counts) sum->to_count.emplace_back(section, slices_);
    }
  }
  for (Job& job : jobs) {
    for (const Section& section : job.sum->queued) job.bytes += section.wide_bytes();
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
    for (const auto& [section, slice] : job.sum->to_count) job.sum->counter.Add(section, slice);
    job.sum->to_count.clear();
  });
}

size_t Summer::bytes() const {
  size_t bytes = 0;
  for (const Sum* sum : touched_) bytes += sum->dense.bytes() + sum->sparse.bytes();
  return bytes;
}

std::vector<SectionHeader> Summer::SparseRowsWith(const Payload& slice) {
  std::vector<SectionHeader> headers;
  for (const Sum* sum : touched_) {
    const auto [is_dense, dim] = sum->shape;
    if (is_dense) continue;
    const size_t rows = sum->sparse.bytes() / (sizeof(uint64_t) + dim * sizeof(float));
    headers.push_back({.table = sum->place.first,
                       .shape = dim,
                       .rows = static_cast<uint32_t>(rows),
                       .width = dim});
  }
  for (const Section& section : DecodeSlice(slice)) {
    if (section.kind != SectionKind::kSparse) continue;
    SectionHeader& more = headers.emplace_back(section.header());
    if (const auto sum = sums_.find({section.table, section.first}); sum != sums_.end())
      more.rows -= sum->second->sparse.Count(section.keys);
  }
  return headers;
}

Payload Summer::Finish() {
  Drafts drafts;
  std::ranges::sort(touched_, {}, &Sum::place);
  for (Sum* sum : std::exchange(touched_, {})) {
    sum->touched = false;
    const size_t first = drafts.size();
    sum->dense.Finish(drafts);
    sum->sparse.Finish(drafts);
    for (Draft& draft : std::span(drafts).subspan(first)) draft.coarsest = sum->coarsest;
    sum->counter.Finish(drafts);
  }
  return LayOutSlice(drafts);
}

}  // namespace paceline

#include "core/protocol/replica/running_sum.h"

#include <algorithm>
#include <memory>

namespace paceline {

RunningSum::RunningSum(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger)
    : host_(host), ledger_(ledger), summer_(config.shard, config.parallel) {}

void RunningSum::Add(std::span<const StagingKey> keys,
                     const std::function<const Payload*(StagingKey)>& slice_of) {
  std::vector<Payload> slices;
  for (const StagingKey& key : keys) {
    const Payload* slice = Holds(key) ? nullptr : slice_of(key);
    if (slice == nullptr) continue;
    open_.insert(key);
    slices.push_back(*slice);
  }
  if (slices.empty()) return;
  std::set<TableId> counted = CountedTables(slices, ledger_.catalog());
  host_.Run(
      Lane::kSum,
      [this, slices = std::move(slices), counted = std::move(counted)]() mutable {
        summer_.Add(std::exchange(slices, {}), counted);
      },
      nullptr);
}

void RunningSum::RestrictTo(std::span<const StagingKey> keys) {
  if (!std::ranges::includes(keys, open_)) ForgetOpen();
  if (sealed_.empty()) return;
  if (!std::ranges::includes(keys, sealed_)) return ForgetSealed();
  open_.merge(sealed_);
  host_.Run(
      Lane::kSum,
      [this, counted = CountedTables(ledger_.catalog())] {
        const Payload sum = std::exchange(sealed_sum_, {});
        summer_.Add({&sum, 1}, counted);
      },
      nullptr);
}

void RunningSum::Spoil(StagingKey key) {
  if (open_.contains(key)) ForgetOpen();
  if (sealed_.contains(key)) ForgetSealed();
}

void RunningSum::ForgetOpen() {
  open_.clear();
  host_.Run(
      Lane::kSum, [this] { summer_.Finish(); }, nullptr);
}

void RunningSum::ForgetSealed() {
  sealed_.clear();
  host_.Run(
      Lane::kSum, [this] { sealed_sum_.clear(); }, nullptr);
}

void RunningSum::Finish(bool keep, std::function<void(Payload)> use, std::function<void()> done) {
  if (keep) sealed_.swap(open_);
  open_.clear();
  host_.Run(
      Lane::kSum,
      [this, keep = !sealed_.empty(), use = std::move(use)] {
        Payload sum = summer_.Finish();
        if (keep) sealed_sum_ = sum;
        use(std::move(sum));
      },
      std::move(done));
}

void RunningSum::Measure(std::function<void(size_t, RoundCost)> done, Payload slice) {
  const auto bytes = std::make_shared<size_t>();
  const auto rows = std::make_shared<std::vector<SectionHeader>>();
  host_.Run(
      Lane::kSum,
      [this, bytes, rows, slice = std::move(slice)] {
        *bytes = std::max(summer_.bytes(), SizeOf(sealed_sum_));
        *rows = summer_.SparseRowsWith(slice);
        std::ranges::copy(HeadersOf(sealed_sum_), std::back_inserter(*rows));
      },
      [this, bytes, rows, done = std::move(done)] {
        done(*bytes, CostOf(*rows, ledger_.catalog()));
      });
}

}  // namespace paceline

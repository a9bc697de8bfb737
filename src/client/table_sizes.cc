#include "client/table_sizes.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "core/model/row_layout.h"
#include "core/model/row_map.h"

namespace paceline {
namespace {

constexpr Duration kPatience = 500ms;
constexpr Duration kRetryPause = 20ms;

// From one replica of each shard that has reached the version.
std::map<uint32_t, pb::Status> AskForSizes(Operator& job, Version version, Time deadline) {
  pb::StatusRequest question;
  question.set_table_sizes(true);
  std::map<uint32_t, pb::Status> by_shard;
  for (int turn = 0;; ++turn) {
    std::vector<pb::Node> replicas;
    const pb::Placement placement = job.placement();
    for (int index = 0; index < placement.shards_size(); ++index) {
      const pb::Placement::Shard& shard = placement.shards(index);
      if (by_shard.contains(index)) continue;
      replicas.push_back(
          shard.replicas((static_cast<int>(shard.primary()) + turn) % shard.replicas_size()));
    }
    for (auto& [name, status] : job.Survey(replicas, kPatience, question)) {
      if (status.replicas().empty() || status.replicas(0).applied_version() < version) continue;
      const uint32_t shard = status.replicas(0).shard();
      by_shard[shard] = std::move(status);
    }
    uint32_t missing = 0;
    while (by_shard.contains(missing)) ++missing;
    if (std::cmp_equal(missing, placement.shards_size())) return by_shard;
    if (Time::clock::now() >= deadline) {
      throw Unavailable(
          fmt::format("timed out waiting for the tables' sizes from shard {}", missing));
    }
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace

std::vector<ListedTable> ListTablesWithSizes(Operator& job, Duration timeout) {
  const Time deadline = Time::clock::now() + timeout;
  pb::Command barrier;
  barrier.mutable_barrier();
  const Version version = job.Run(barrier, timeout).version();
  const Catalog catalog = job.catalog();

  std::map<TableId, ListedTable> sums;
  for (const auto& [shard, status] : AskForSizes(job, version, deadline)) {
    for (const pb::Status::TableSize& size : status.table_sizes()) {
      ListedTable& sum = sums[size.table()];
      sum.rows += size.rows();
      sum.bytes += size.bytes();
      sum.evicted += size.evicted();
      sum.most_rows = std::max(sum.most_rows, size.rows());
    }
  }
  std::vector<ListedTable> tables;
  for (const auto& [id, spec] : catalog) {
    tables.push_back({spec, spec.dim() > 0 ? sums[id].rows : spec.size(), sums[id].bytes,
                      sums[id].most_rows, sums[id].evicted});
  }
  std::ranges::sort(tables, {}, [](const ListedTable& table) { return table.spec.name(); });
  return tables;
}

uint64_t GrowthOnFullestShard(const ListedTable& table, const pb::TableSpec& changed) {
  if (changed.dim() == 0) return 0;
  const size_t before = RowMap::BytesFor(table.most_rows, RowLayout(table.spec).width);
  return std::max(RowMap::BytesFor(table.most_rows, RowLayout(changed).width), before) - before;
}

}  // namespace paceline

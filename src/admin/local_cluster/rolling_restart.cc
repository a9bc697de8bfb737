#include "admin/local_cluster/rolling_restart.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "admin/local_cluster/local_cluster.h"
#include "admin/process/poll.h"

namespace paceline {
namespace {

// How long a node that is merely behind gets before it counts as an obstacle.
constexpr Duration kSettleTime = 10s;

void RequireCanStop(Reporter& reporter, const std::vector<std::string>& names) {
  std::string refusal;
  const auto each_can_stop = [&] {
    const Report report = reporter.Take();
    return std::ranges::all_of(names, [&](const std::string& name) {
      const std::string cost = CostOfStopping(report, {name});
      refusal = fmt::format("refusing to restart {}: {}", name, cost);
      return cost.empty();
    });
  };
  if (!PollUntil(each_can_stop, kSettleTime)) throw InvalidArgument(refusal);
}

// Leaders go last, so that each lead changes hands only once.
std::vector<std::string> RestartOrder(Report report) {
  std::ranges::stable_sort(report.nodes, {}, &NodeReport::leader);
  std::vector<std::string> names;
  for (const NodeReport& node : report.nodes) {
    if (node.kind != NodeKind::kEtcd && node.pid) names.push_back(node.name);
  }
  return names;
}

void Restart(LocalCluster& cluster, Reporter& reporter, const std::string& name, Duration timeout) {
  const auto boot_of = [&](const Report& report) {
    const pb::Status::Replica* replica = FindAssigned(report.status, name);
    return replica != nullptr ? std::optional(replica->boot()) : std::nullopt;
  };
  const std::optional<uint64_t> old_boot = boot_of(reporter.Take());
  try {
    cluster.Save(name, timeout);
  } catch (const Error& failure) {
    throw Error(fmt::format("refusing to restart {}: {}", name, failure.what()));
  }
  cluster.Stop(name);
  cluster.Start(name);
  Report report;
  bool was_loading = true;
  const auto is_back = [&] {
    if (!cluster.Pid(name)) {
      throw Error(
          fmt::format("{} did not start again, so no other node was touched. Its log ends:\n{}",
                      name, LastLogLines(cluster.node(name), 3)));
    }
    report = reporter.Take();
    const auto node = std::ranges::find(report.nodes, name, &NodeSpec::name);
    was_loading = was_loading || node->state == NodeState::kLoading;
    return node->state == NodeState::kOk && report.status.can_commit() &&
           (!old_boot || boot_of(report) != old_boot);
  };
  while (std::exchange(was_loading, false)) {
    if (PollUntil(is_back, timeout)) return;
  }
  throw Unavailable(fmt::format("{} has not caught up in {:.0f} s. The job says: {}", name,
                                ToSeconds(timeout), report.status.waiting_for()));
}

}  // namespace

void RestartInTurn(const std::string& job, Duration timeout, const Narrate& narrate) {
  LocalCluster cluster = LocalCluster::Open(job, {.owned = false});
  Reporter reporter(job);
  const std::vector<std::string> names = RestartOrder(reporter.Take());
  if (names.empty()) throw InvalidArgument("the job is not running; `paceline up` starts it");
  RequireCanStop(reporter, names);
  for (const std::string& name : names) {
    RequireCanStop(reporter, {name});
    Restart(cluster, reporter, name, timeout);
    narrate(name);
  }
}

}  // namespace paceline

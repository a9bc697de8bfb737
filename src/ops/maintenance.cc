#include "ops/maintenance.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/poll.h"
#include "net/address.h"

namespace paceline {
namespace {

// How long a node that is merely behind gets before it counts as an obstacle.
constexpr Duration kSettleTime = 10s;

struct Group {
  size_t voters = 0;
  size_t left = 0;
  bool touched = false;
};

std::string GroupOf(const NodeReport& node) {
  if (node.kind == NodeKind::kEtcd) return "etcd";
  if (node.kind == NodeKind::kCoordinator) return "the job";
  return node.shard && !node.incoming ? fmt::format("shard {}", *node.shard) : "";
}

const pb::Status::Replica* FindSeated(const pb::Status& status, const std::string& name) {
  for (const pb::Status::Replica& replica : status.replicas()) {
    if (replica.node().name() == name) return &replica;
  }
  return nullptr;
}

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
    const pb::Status::Replica* replica = FindSeated(report.status, name);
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
  const auto is_back = [&] {
    if (!cluster.Pid(name)) {
      throw Error(
          fmt::format("{} did not start again, so no other node was touched. Its log ends:\n{}",
                      name, LastLogLines(cluster.node(name), 3)));
    }
    report = reporter.Take();
    const auto node = std::ranges::find(report.nodes, name, &NodeSpec::name);
    return node->state == NodeState::kOk && report.status.can_commit() &&
           (!old_boot || boot_of(report) != old_boot);
  };
  if (PollUntil(is_back, timeout)) return;
  throw Unavailable(fmt::format("{} has not caught up in {:.0f} s. The job says: {}", name,
                                ToSeconds(timeout), report.status.waiting_for()));
}

}  // namespace

std::set<std::string> SelectNodes(const Report& report, const std::vector<std::string>& places) {
  std::set<std::string> names;
  for (const std::string& place : places) {
    bool found = false;
    for (const NodeReport& node : report.nodes) {
      if (place.empty() ||
          (place != node.name && place != node.zone && place != ParseAddress(node.address).host)) {
        continue;
      }
      names.insert(node.name);
      found = true;
    }
    if (!found) throw InvalidArgument(fmt::format("no node, host or zone is named '{}'", place));
  }
  return names;
}

std::string CostOfStopping(const Report& report, const std::set<std::string>& nodes) {
  if (!report.status.active()) return "no coordinator is active";
  std::map<std::string, Group> groups;
  for (const NodeReport& node : report.nodes) {
    Group& group = groups[GroupOf(node)];
    ++group.voters;
    group.touched = group.touched || nodes.contains(node.name);
    group.left += node.state == NodeState::kOk && !nodes.contains(node.name) ? 1 : 0;
  }
  groups.erase("");
  for (const auto& [name, group] : groups) {
    if (!group.touched) continue;
    if (name == "the job") {
      if (group.left == 0) return "the job would have no coordinator";
    } else if (2 * group.left <= group.voters) {
      return fmt::format("{} would lose its majority, with {} of {} left", name, group.left,
                         group.voters);
    }
  }
  return "";
}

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

void Vacate(Operator& connection, const pb::MoveRequest& request, Duration timeout,
            const Narrate& narrate) {
  std::set<std::string> seated;
  const auto vacated = [&] {
    // Asked each time, since a coordinator may die before it has recorded the move.
    const pb::Status status = connection.RequestMove(request, timeout);
    if (!status.has_move_refusal()) return false;
    for (const std::string& name : request.vacate()) {
      if (FindSeated(status, name) != nullptr) {
        seated.insert(name);
      } else if (seated.erase(name) > 0) {
        narrate(name);
      }
    }
    if (!status.move_refusal().empty()) throw InvalidArgument(status.move_refusal());
    return seated.empty();
  };
  if (PollUntil(vacated, timeout)) return;
  throw Unavailable(
      fmt::format("the move is not done after {:.0f} s, but goes on; see `paceline status`",
                  ToSeconds(timeout)));
}

}  // namespace paceline

#include "admin/status/maintenance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "admin/process/poll.h"
#include "core/base/host_name.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

constexpr const char* kCoordinators = "the job";

struct Group {
  size_t voters = 0;
  std::vector<const NodeReport*> left;
  std::vector<const NodeReport*> behind;
  bool touched = false;

  bool HasMajorityFor(const NodeReport& node) const {
    const auto is_reached = [&](const NodeReport* other) {
      return !node.cut_from.contains(other->name) && !other->cut_from.contains(node.name);
    };
    return std::cmp_greater(2 * std::ranges::count_if(left, is_reached), voters);
  }
};
using Groups = std::map<std::string, Group>;

std::string GroupOf(const NodeReport& node) {
  if (node.kind == NodeKind::kEtcd) return node.IsSeatedInEtcd() ? "etcd" : "";
  if (node.kind == NodeKind::kCoordinator) return kCoordinators;
  return node.shard && !node.incoming ? fmt::format("shard {}", *node.shard) : "";
}

std::string NamesOf(const std::vector<const NodeReport*>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &NodeReport::name);
  return fmt::to_string(fmt::join(names, " and "));
}

std::string CostToMajority(const std::string& name, const Group& group) {
  if (2 * group.left.size() <= group.voters) {
    if (2 * (group.left.size() + group.behind.size()) > group.voters)
      return fmt::format("{} would have to wait for {} to catch up", name, NamesOf(group.behind));
    return fmt::format("{} would lose its majority, with {} of {} left", name, group.left.size(),
                       group.voters);
  }
  const auto could_lead = [&](const NodeReport* node) { return group.HasMajorityFor(*node); };
  if (std::ranges::any_of(group.left, could_lead)) return "";
  return fmt::format("{} would lose its majority, since {} do not reach each other", name,
                     NamesOf(group.left));
}

std::string CostToCoordinators(const Groups& groups) {
  const Group& coordinators = groups.at(kCoordinators);
  const auto could_lead = [&](const NodeReport* node) {
    const auto is_reached = [&](const Groups::value_type& entry) {
      const auto& [name, group] = entry;
      return name == kCoordinators || !group.touched || group.HasMajorityFor(*node);
    };
    return !node->cut_off && std::ranges::all_of(groups, is_reached);
  };
  if (std::ranges::any_of(coordinators.left, could_lead)) return "";
  if (coordinators.left.empty()) return "the job would have no coordinator";
  return fmt::format("the job would have no coordinator but {}, cut off from etcd or a shard",
                     NamesOf(coordinators.left));
}

}  // namespace

const pb::Status::Replica* FindAssigned(const pb::Status& status, const std::string& name) {
  for (const pb::Status::Replica& replica : status.replicas()) {
    if (replica.node().name() == name) return &replica;
  }
  return nullptr;
}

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

std::set<std::string> NodesThatStopWith(const Report& report, std::vector<std::string> places) {
  std::set<std::string> hosts;
  std::set<std::string> in_zones;
  for (const NodeReport& node : report.nodes) {
    const std::string host(HostOf(node.address));
    if (node.kind != NodeKind::kEtcd) hosts.insert(host);
    if (std::ranges::count(places, node.zone) > 0) in_zones.insert(host);
  }
  if (hosts.size() > 1) places.insert(places.end(), in_zones.begin(), in_zones.end());
  return SelectNodes(report, places);
}

std::string CostOfStopping(const Report& report, const std::set<std::string>& nodes) {
  if (!report.status.active()) return "no coordinator is active";
  Groups groups;
  for (const NodeReport& node : report.nodes) {
    Group& group = groups[GroupOf(node)];
    ++group.voters;
    group.touched = group.touched || nodes.contains(node.name);
    if (node.state == NodeState::kOk && !nodes.contains(node.name))
      (node.lags ? group.behind : group.left).push_back(&node);
  }
  groups.erase("");
  for (const auto& [name, group] : groups) {
    if (!group.touched || name == kCoordinators) continue;
    if (std::string cost = CostToMajority(name, group); !cost.empty()) return cost;
  }
  if (std::string cost = CostToCoordinators(groups); !cost.empty()) return cost;
  if (report.status.can_commit()) return "";
  return "the job has stopped already, and waits for " + report.status.waiting_for();
}

void Vacate(Operator& connection, const pb::MoveRequest& request, Duration timeout,
            const Narrate& narrate) {
  std::set<std::string> assigned;
  bool heard = false;
  const auto vacated = [&] {
    // Asked each time, since a coordinator may die before it has recorded the move.
    const pb::Status status = connection.RequestMove(request, timeout);
    if (!status.has_move_refusal()) return false;
    heard = true;
    for (const std::string& name : request.vacate()) {
      if (FindAssigned(status, name) != nullptr) {
        assigned.insert(name);
      } else if (assigned.erase(name) > 0) {
        narrate(name);
      }
    }
    if (!status.move_refusal().empty()) throw InvalidArgument(status.move_refusal());
    return assigned.empty();
  };
  if (PollUntil(vacated, timeout)) return;
  if (!heard) {
    throw Unavailable(fmt::format(
        "no active coordinator has answered in {:.0f} s, so the move may not have begun; ask again",
        ToSeconds(timeout)));
  }
  throw Unavailable(
      fmt::format("the move is not done after {:.0f} s, but goes on; see `paceline status`",
                  ToSeconds(timeout)));
}

}  // namespace paceline

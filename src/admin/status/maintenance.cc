#include "admin/status/maintenance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "admin/process/poll.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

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

std::string CostOfStopping(const Report& report, const std::set<std::string>& nodes) {
  if (!report.status.active()) return "no coordinator is active";
  std::map<std::string, Group> groups;
  std::vector<std::string> cut_off;
  for (const NodeReport& node : report.nodes) {
    Group& group = groups[GroupOf(node)];
    ++group.voters;
    group.touched = group.touched || nodes.contains(node.name);
    if (node.state != NodeState::kOk || nodes.contains(node.name)) continue;
    if (node.cut_off) {
      cut_off.push_back(node.name);
    } else {
      ++group.left;
    }
  }
  groups.erase("");
  for (const auto& [name, group] : groups) {
    if (!group.touched) continue;
    if (name == "the job") {
      if (group.left > 0) continue;
      if (cut_off.empty()) return "the job would have no coordinator";
      return fmt::format("the job would have no coordinator but {}, cut off from etcd or a shard",
                         fmt::join(cut_off, " and "));
    }
    if (2 * group.left <= group.voters) {
      return fmt::format("{} would lose its majority, with {} of {} left", name, group.left,
                         group.voters);
    }
  }
  if (report.status.can_commit()) return "";
  return "the job has stopped already, and waits for " + report.status.waiting_for();
}

void Vacate(Operator& connection, const pb::MoveRequest& request, Duration timeout,
            const Narrate& narrate) {
  std::set<std::string> assigned;
  const auto vacated = [&] {
    // Asked each time, since a coordinator may die before it has recorded the move.
    const pb::Status status = connection.RequestMove(request, timeout);
    if (!status.has_move_refusal()) return false;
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
  throw Unavailable(
      fmt::format("the move is not done after {:.0f} s, but goes on; see `paceline status`",
                  ToSeconds(timeout)));
}

}  // namespace paceline

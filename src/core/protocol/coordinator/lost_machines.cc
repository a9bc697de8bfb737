#include "core/protocol/coordinator/lost_machines.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "core/base/host_name.h"

namespace paceline {

bool IsRetired(const std::string& server, const Releases& releases) {
  const auto release = std::ranges::find(releases, server, &pb::Release::name);
  return release != releases.end() && release->retired();
}

LostMachines::LostMachines(const CoordinatorConfig& config, const Host& host,
                           const ReplicaRoster& roster, RecordKeeper& keeper, EventLog& event_log)
    : host_(host), roster_(roster), keeper_(keeper), event_log_(event_log) {
  const auto add = [&](const pb::Node& server) -> Machine& {
    Machine& machine = machines_[std::string(HostOf(server.address()))];
    machine.servers.push_back(server.name());
    machine.heard = host.Now();
    return machine;
  };
  for (const pb::Node& server : std::views::join(config.shards))
    add(server).began_with_slots = true;
  std::ranges::for_each(config.spares, add);
  const auto is_on_spare_machine = [this](const pb::Node& coordinator) {
    const auto machine = machines_.find(HostOf(coordinator.address()));
    return machine != machines_.end() && !machine->second.began_with_slots;
  };
  if (std::ranges::none_of(config.spare_coordinators, is_on_spare_machine)) machines_.clear();
}

void LostMachines::Review(Duration patience) {
  const auto is_heard = std::bind_front(&ReplicaRoster::Reaches, &roster_);
  for (auto& [host, machine] : machines_) {
    if (std::ranges::any_of(machine.servers, is_heard)) machine.heard = host_.Now();
    const bool is_lost = host_.Now() - machine.heard >= std::max(patience, timing::kLongestStall);
    if (is_lost && IsReplaced(machine) && AreShardsSpread()) Retire(host, machine);
  }
}

// A spare machine that was never called on may only be restarting, and the operator has spoken for
// one that is drained.
bool LostMachines::IsReplaced(const Machine& machine) const {
  bool was_used = machine.began_with_slots;
  bool is_awaited = false;
  for (const std::string& server : machine.servers) {
    if (roster_.Find(PeerOfNode(server))) return false;
    for (const pb::Assignment& entry : keeper_.assignments()) {
      if (entry.node().name() != server) continue;
      if (entry.stage() != pb::Assignment::RESERVE) return false;
      was_used = true;
    }
    is_awaited |= std::ranges::count(keeper_.releases(), server, &pb::Release::name) == 0;
  }
  return was_used && is_awaited;
}

// While a shard has two replicas on one host, a machine that returns is needed.
bool LostMachines::AreShardsSpread() const {
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    std::set<std::string_view> hosts;
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      if (!hosts.insert(HostOf(slot.node.address())).second) return false;
    }
  }
  return true;
}

void LostMachines::Retire(const std::string& host, const Machine& machine) {
  Releases releases = keeper_.releases();
  for (const std::string& server : machine.servers) {
    if (std::ranges::count(releases, server, &pb::Release::name) > 0) continue;
    pb::Release& release = *releases.Add();
    release.set_name(server);
    release.set_away(true);
    release.set_retired(true);
  }
  keeper_.Release(std::move(releases));
  event_log_.Note("move", fmt::format("{} is retired, since spares hold all of its slots", host));
}

}  // namespace paceline

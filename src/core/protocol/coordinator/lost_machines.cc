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

std::vector<std::string> ServersBeside(const pb::Node& node, const CoordinatorConfig& config) {
  std::vector<std::string> names;
  const auto add = [&](const pb::Node& server) {
    if (OnOneHost(server.address(), node.address())) names.push_back(server.name());
  };
  std::ranges::for_each(std::views::join(config.shards), add);
  std::ranges::for_each(config.spares, add);
  return names;
}

LostMachines::LostMachines(const CoordinatorConfig& config, const Host& host,
                           const ReplicaRoster& roster, const Exposure& exposure,
                           RecordKeeper& keeper, EventLog& event_log)
    : host_(host), roster_(roster), exposure_(exposure), keeper_(keeper), event_log_(event_log) {
  const auto add = [&](const pb::Node& server) -> Machine& {
    Machine& machine = machines_[std::string(HostOf(server.address()))];
    machine.any_server = server;
    machine.servers.push_back(server.name());
    machine.heard = host.Now();
    return machine;
  };
  for (const pb::Node& server : std::views::join(config.shards))
    add(server).first_holders.push_back(server.name());
  std::ranges::for_each(config.spares, add);
  const auto is_on_spare_machine = [this](const pb::Node& coordinator) {
    const auto machine = machines_.find(HostOf(coordinator.address()));
    return machine != machines_.end() && machine->second.first_holders.empty();
  };
  if (std::ranges::none_of(config.spare_coordinators, is_on_spare_machine)) machines_.clear();
}

void LostMachines::Review(Duration patience) {
  patience = std::max<Duration>(patience, timing::kLongestStall);
  const auto is_heard = std::bind_front(&ReplicaRoster::Reaches, &roster_);
  for (auto& [host, machine] : machines_) {
    if (std::ranges::any_of(machine.servers, is_heard)) machine.heard = host_.Now();
    if (host_.Now() - machine.heard < patience || !IsAwaitedWithoutSlot(machine)) continue;
    const bool was_used = WasUsed(machine);
    if ((!was_used && !IsLostSpare(machine, patience)) || !AreShardsSpread()) continue;
    Retire(machine);
    event_log_.Note("move", fmt::format("{} is retired, since {}", host,
                                        was_used ? "spares hold all of its slots"
                                                 : "that spare machine stays away"));
  }
}

// The operator has spoken for one that is drained or given up.
bool LostMachines::IsAwaitedWithoutSlot(const Machine& machine) const {
  bool is_awaited = false;
  for (const std::string& server : machine.servers) {
    if (roster_.Find(PeerOfNode(server))) return false;
    for (const pb::Assignment& entry : keeper_.assignments()) {
      if (entry.node().name() == server && entry.stage() != pb::Assignment::RESERVE) return false;
    }
    is_awaited |= std::ranges::count(keeper_.releases(), server, &pb::Release::name) == 0;
  }
  return is_awaited;
}

// A retired machine that is used again begins anew.
bool LostMachines::WasUsed(const Machine& machine) const {
  return std::ranges::any_of(machine.servers, [&](const std::string& server) {
    const auto is_its = [&](const pb::Assignment& entry) { return entry.node().name() == server; };
    return !IsRetired(server, keeper_.releases()) &&
           (std::ranges::count(machine.first_holders, server) > 0 ||
            std::ranges::any_of(keeper_.assignments(), is_its));
  });
}

// One that has just been added to the job file may have yet to start. And while a shard lacks a
// replica, one that returns is needed.
bool LostMachines::IsLostSpare(const Machine& machine, Duration patience) const {
  const std::optional<Duration> absence = exposure_.AbsenceOfHostOf(machine.any_server);
  const auto& placed = keeper_.record().slot_map().layout().spares();
  const auto has_run = [&](const std::string& server) {
    return !IsRetired(server, keeper_.releases()) &&
           (roster_.FindServer(server) != nullptr ||
            (absence && std::ranges::count(placed, server, &pb::Node::name) > 0));
  };
  return absence.value_or(patience) >= patience && std::ranges::any_of(machine.servers, has_run) &&
         std::ranges::all_of(std::views::iota(0U, roster_.shards()),
                             std::bind_front(&ReplicaRoster::IsWhole, &roster_));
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

void LostMachines::Retire(const Machine& machine) {
  Releases releases = keeper_.releases();
  for (const std::string& server : machine.servers) {
    if (std::ranges::count(releases, server, &pb::Release::name) > 0) continue;
    pb::Release& release = *releases.Add();
    release.set_name(server);
    release.set_away(true);
    release.set_retired(true);
  }
  keeper_.Release(std::move(releases));
}

}  // namespace paceline

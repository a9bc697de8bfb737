#include "nodes/coordinator/etcd_steward.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>

#include "core/base/host_name.h"

namespace paceline {

EtcdSteward::EtcdSteward(const Job& job) : job_(job) {}

void EtcdSteward::Avoid(std::vector<std::string> machines) {
  if (busy_.exchange(true)) return;
  asio::post(thread_, [this, machines = std::move(machines)] {
    try {
      MoveLeaderOff(machines);
    } catch (const Unavailable& error) {
      spdlog::info("this coordinator did not move etcd's leader: {}", error.what());
    }
    busy_ = false;
  });
}

void EtcdSteward::MoveLeaderOff(const std::vector<std::string>& machines) const {
  const auto is_slow = [&](const NodeSpec& member) {
    return std::ranges::count(machines, HostOf(member.address)) > 0;
  };
  const auto client_of = [this](const NodeSpec& member) {
    return EtcdClient({{"https://" + member.address}, job_.etcd.tls, timing::kLongestStall});
  };
  for (const NodeSpec& member : job_.etcd_members) {
    if (!is_slow(member)) continue;
    EtcdClient slow = client_of(member);
    if (!slow.Health(0).is_leader) continue;
    for (const NodeSpec& other : job_.etcd_members) {
      const EtcdHealth health = is_slow(other) ? EtcdHealth() : client_of(other).Health(0);
      if (!health.has_leader) continue;
      slow.MoveLeader(health.member);
      return spdlog::info("{} is on a slow machine, so {} leads etcd", member.name, other.name);
    }
  }
}

}  // namespace paceline

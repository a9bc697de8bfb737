#include "sim/job/zone_cut.h"

#include <algorithm>
#include <array>

namespace paceline::sim {

ZoneCut ZoneCut::Draw(const Plan& plan, Random& random) {
  return {random.Below(plan.replicas), static_cast<From>(random.Below(kFroms)),
          static_cast<Way>(random.Below(kWays)), random.OneIn(2)};
}

std::function<void()> ZoneCut::Make(Cluster& cluster) const {
  cluster.world().Trace("*", "{}", Describe());
  const auto each_link = [way = way, near = Members(cluster, zone), far = FarSide(cluster),
                          &network = cluster.network()](auto change) {
    for (const Process* inside : near) {
      for (const Process* outside : far) {
        if (way != Way::kIn) (network.*change)(*inside, *outside);
        if (way != Way::kOut) (network.*change)(*outside, *inside);
      }
    }
  };
  each_link(&Network::Cut);
  // Its own member of etcd is a minority.
  const bool loses_etcd =
      (from == From::kServers || from == From::kEverything) && zone < cluster.coordinators().size();
  if (loses_etcd) cluster.etcd().CutOff(cluster.coordinators()[zone]);
  return [=, zone = zone, &cluster] {
    each_link(&Network::Mend);
    if (loses_etcd) cluster.etcd().Reconnect(cluster.coordinators()[zone]);
  };
}

std::vector<Process*> ZoneCut::Members(Cluster& cluster, size_t of_zone) const {
  std::vector<Process*> members;
  if (of_zone < cluster.coordinators().size()) members.push_back(&cluster.coordinators()[of_zone]);
  for (uint32_t shard = 0; shard < cluster.shards(); ++shard) {
    const size_t slot = (of_zone + (primaries_together ? shard : 0)) % cluster.plan().replicas;
    members.push_back(&cluster.replica(shard, slot));
  }
  return members;
}

std::vector<Process*> ZoneCut::FarSide(Cluster& cluster) const {
  std::vector<Process*> far;
  if (from == From::kNextZone) far = Members(cluster, (zone + 1) % cluster.plan().replicas);
  if (from == From::kServers || from == From::kEverything) far = cluster.Servers();
  if (from != From::kServers && from != From::kNextZone) {
    for (Worker* worker : cluster.RunningWorkers()) {
      far.push_back(worker);
      if (from == From::kOneWorker) break;
    }
  }
  for (Process* member : Members(cluster, zone)) std::erase(far, member);
  return far;
}

std::string ZoneCut::Describe() const {
  constexpr std::array kFromNames = {"the other servers", "the next zone", "the workers",
                                     "one worker", "everything"};
  constexpr std::array kWayNames = {"cannot send to", "cannot hear", "is cut from"};
  return fmt::format("zone {}{} {} {}", zone, primaries_together ? " (primaries together)" : "",
                     kWayNames.at(static_cast<size_t>(way)),
                     kFromNames.at(static_cast<size_t>(from)));
}

}  // namespace paceline::sim

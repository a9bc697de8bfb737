#include "admin/host/etcd_standing.h"

#include <algorithm>
#include <map>

namespace paceline {

EtcdDecision DecideAboutEtcd(const EtcdStanding& own,
                             std::span<const std::optional<EtcdStanding>> others) {
  struct Cluster {
    size_t members = 0;
    bool established = false;
  };
  std::map<uint64_t, Cluster> clusters;
  const auto count = [&](const std::optional<EtcdStanding>& member) {
    if (!member || member->founding == 0) return;
    ++clusters[member->founding].members;
    clusters[member->founding].established |= member->established;
  };
  count(own);
  std::ranges::for_each(others, count);
  const bool has_data = own.founding != 0;

  for (const auto& [founding, cluster] : clusters) {
    if (2 * cluster.members <= others.size() + 1) continue;
    if (has_data) return {founding == own.founding ? EtcdDecision::kRun : EtcdDecision::kDiscard};
    if (cluster.established) return {EtcdDecision::kJoin, founding};
  }
  // A silent host may hold the data that completes a majority, or that a new cluster would clash
  // with.
  if (std::ranges::any_of(others, [](const auto& member) { return !member; }))
    return {has_data ? EtcdDecision::kRun : EtcdDecision::kWait};
  if (clusters.empty()) return {EtcdDecision::kFound, 1};
  const auto& [latest, cluster] = *clusters.rbegin();
  if (has_data) return {latest == own.founding ? EtcdDecision::kRun : EtcdDecision::kDiscard};
  // An established cluster has lost its majority for good. The replicas supply what it held.
  return {EtcdDecision::kFound, cluster.established ? latest + 1 : latest};
}

}  // namespace paceline

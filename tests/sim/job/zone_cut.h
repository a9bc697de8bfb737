#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/job/cluster.h"

namespace paceline::sim {

// A cut between groups of machines. Each zone has a coordinator, a member of etcd and one replica
// of every shard.
struct ZoneCut {
  enum class From : uint8_t { kServers, kNextZone, kWorkers, kOneWorker, kEverything };
  enum class Way : uint8_t { kOut, kIn, kBoth };
  static constexpr int kFroms = 5;
  static constexpr int kWays = 3;

  size_t zone = 0;
  From from = From::kServers;
  Way way = Way::kBoth;
  bool primaries_together = false;  // Then zone 0 is the home of them all.

  static ZoneCut Draw(const Plan& plan, Random& random);

  // Returns what mends it.
  std::function<void()> Make(Cluster& cluster) const;
  std::string Describe() const;

 private:
  std::vector<Process*> Members(Cluster& cluster, size_t of_zone) const;
  std::vector<Process*> FarSide(Cluster& cluster) const;
};

}  // namespace paceline::sim

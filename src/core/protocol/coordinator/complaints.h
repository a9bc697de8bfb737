#pragma once

#include <string>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/primaries.h"

namespace paceline {

// Workers name the shards that do not answer them. This tells a bad primary, which many name, from
// a worker's own cut link.
class Complaints {
 public:
  Complaints(Host& host, const ReplicaRoster& replicas, const Primaries& primaries)
      : host_(host), replicas_(replicas), primaries_(primaries) {}

  void Review(ClientRoster& clients, Stamp placement_epoch, bool servers_at_fault);

  // Shards whose primaries fail many workers, while those on most other hosts do not.
  const std::vector<uint32_t>& silent_shards() const { return silent_shards_; }
  // Whether a new primary for one of them may yet help, so that no worker is to blame.
  bool awaits_failover() const { return awaits_failover_; }
  // Whether the worker cannot reach a shard, though some live worker reaches all.
  bool IsCutOff(const Client& client) const { return HasLasted(client) && some_are_well_; }
  // Whether complaints may still be about an outage that has ended.
  bool MayBeStale() const;

  std::vector<std::string> NodesCutFrom(const Client& client) const;
  // Such as "it cannot reach shard0-a, the primary of shard 0".
  std::string Describe(const Client& client) const;

 private:
  bool HasLasted(const Client& client) const;
  bool MostPrimariesSeemSilent() const;
  const pb::Node& PrimaryOf(uint32_t shard) const;

  Host& host_;
  const ReplicaRoster& replicas_;
  const Primaries& primaries_;
  std::vector<uint32_t> silent_shards_;
  bool awaits_failover_ = false;
  bool some_are_well_ = false;
  Time outage_at_;
};

}  // namespace paceline

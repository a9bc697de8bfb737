#pragma once

#include <string>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/primaries.h"

namespace paceline {

// The picture of which workers reach which servers. Each worker restates its part in every beat, so
// a new coordinator has all of it at once. A cut is routed around if it can be. Only a worker that
// no primary could serve is to blame for it.
class Complaints {
 public:
  Complaints(Host& host, const ReplicaRoster& replicas, const Primaries& primaries)
      : host_(host), replicas_(replicas), primaries_(primaries) {}

  void Review(ClientRoster& clients, bool servers_at_fault);

  const Reach& reach(uint32_t shard) const { return shards_[shard]; }
  // Whether the worker cannot reach a shard, though some live worker reaches all, and no other
  // primary would help.
  bool IsCutOff(const Client& client) const;
  // Whether there are workers, and each has a shard that it cannot reach.
  bool AllComplain() const { return workers_ > 0 && complainers_ == workers_; }
  // Whether its complaints may still be about an outage that has ended, or a former primary.
  bool MayBeStale(const Client& client) const;

  // A sentence for each of the first few machines that workers do not reach.
  std::vector<std::string> Warnings() const;
  std::vector<std::string> NodesCutFrom(const Client& client) const;
  // Such as "it cannot reach shard0-a, the primary of shard 0".
  std::string Describe(const Client& client) const;

 private:
  // What a silent primary has cost the workers.
  struct Loss {
    Duration in_all{};
    Duration in_waiting{};  // For one that it does not answer.
  };

  void Tally(const Client& client, std::vector<Loss>& losses);
  bool IsCrowdedOut(const Client& client, uint32_t shard) const;
  Duration Stretched(Duration patience) const;
  const pb::Node& PrimaryOf(uint32_t shard) const;

  Host& host_;
  const ReplicaRoster& replicas_;
  const Primaries& primaries_;
  std::vector<Reach> shards_;
  int64_t workers_ = 0;
  int64_t complainers_ = 0;
  int64_t relayed_ = 0;  // Workers that reach this coordinator only through a standby.
  bool some_are_well_ = false;
  Duration round_trip_{};
  Time outage_at_;
};

}  // namespace paceline

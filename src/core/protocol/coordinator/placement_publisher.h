#pragma once

#include <vector>

#include "core/protocol/coordinator/primaries.h"

namespace paceline {

// What clients are told of the servers: where each replica is, which serve, and which is primary.
class PlacementPublisher {
 public:
  PlacementPublisher(const ReplicaRoster& roster, const Primaries& primaries);

  // Notices replicas of the shard that have begun or ceased to serve, or to be slow.
  void Review(uint32_t shard);
  void Outdate() { outdated_ = true; }
  bool outdated() const { return outdated_; }
  void Publish(Stamp epoch);

  Stamp epoch() const { return epoch_; }
  // For a client that has the placement of `epoch`. Names and addresses are most of the bytes.
  const Bytes& After(Stamp epoch) const { return epoch < nodes_epoch_ ? full_ : brief_; }

 private:
  const ReplicaRoster& roster_;
  const Primaries& primaries_;
  std::vector<uint32_t> serving_;  // A bit for each slot, by shard.
  std::vector<uint32_t> slow_;
  bool outdated_ = true;

  Bytes full_;
  Bytes brief_;
  std::vector<Peer> peers_;
  Stamp nodes_epoch_ = 0;
  Stamp epoch_ = 0;
};

}  // namespace paceline

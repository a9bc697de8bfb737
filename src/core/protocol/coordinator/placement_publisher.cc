#include "core/protocol/coordinator/placement_publisher.h"

#include <utility>

namespace paceline {

PlacementPublisher::PlacementPublisher(const ReplicaRoster& roster, const Primaries& primaries)
    : roster_(roster), primaries_(primaries), serving_(roster.shards()), slow_(roster.shards()) {}

void PlacementPublisher::Review(uint32_t shard) {
  uint32_t serving = 0;
  for (uint32_t slot = 0; slot < roster_.slots(shard).size(); ++slot) {
    if (roster_.Serving(roster_.slot({shard, slot}))) serving |= 1U << slot;
  }
  if (std::exchange(serving_[shard], serving) != serving) Outdate();
  const uint32_t slow = primaries_.SlowSlots(shard);
  if (std::exchange(slow_[shard], slow) != slow) Outdate();
}

void PlacementPublisher::Publish(Stamp epoch) {
  pb::Placement placement;
  placement.set_epoch(epoch_ = epoch);
  placement.set_layout(roster_.layout());
  for (uint32_t index = 0; index < roster_.shards(); ++index) {
    pb::Placement::Shard& shard = *placement.add_shards();
    shard.set_primary(primaries_.of(index).value_or(0));
    shard.set_term(primaries_.term(index));
    shard.set_serving(serving_[index]);
    shard.set_slow(slow_[index]);
  }
  brief_ = Serialize(placement);
  std::vector<Peer> peers;
  for (uint32_t index = 0; index < roster_.shards(); ++index) {
    for (const auto& slot : roster_.slots(index)) {
      *placement.mutable_shards(static_cast<int>(index))->add_replicas() = slot.node;
      peers.push_back(slot.peer);
    }
  }
  for (const pb::Node& coordinator : roster_.config().spare_coordinators)
    *placement.add_spare_coordinators() = coordinator;
  if (std::exchange(peers_, peers) != peers) nodes_epoch_ = epoch;
  full_ = Serialize(placement);
  outdated_ = false;
}

}  // namespace paceline

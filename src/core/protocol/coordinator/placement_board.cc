#include "core/protocol/coordinator/placement_board.h"

#include <utility>

namespace paceline {

PlacementBoard::PlacementBoard(const ReplicaRoster& roster, const Primaries& primaries)
    : roster_(roster), primaries_(primaries), serving_(roster.shards()) {}

void PlacementBoard::Review(uint32_t shard) {
  uint32_t serving = 0;
  for (uint32_t seat = 0; seat < roster_.seats(shard).size(); ++seat) {
    if (roster_.Serving(roster_.seat({shard, seat}))) serving |= 1U << seat;
  }
  if (std::exchange(serving_[shard], serving) != serving) Outdate();
}

void PlacementBoard::Publish(Stamp epoch) {
  pb::Placement placement;
  placement.set_epoch(epoch_ = epoch);
  for (uint32_t index = 0; index < roster_.shards(); ++index) {
    pb::Placement::Shard& shard = *placement.add_shards();
    shard.set_primary(primaries_.of(index).value_or(0));
    shard.set_term(primaries_.term(index));
    shard.set_serving(serving_[index]);
  }
  brief_ = Serialize(placement);
  std::vector<Peer> peers;
  for (uint32_t index = 0; index < roster_.shards(); ++index) {
    for (const auto& seat : roster_.seats(index)) {
      *placement.mutable_shards(static_cast<int>(index))->add_replicas() = seat.node;
      peers.push_back(seat.peer);
    }
  }
  if (std::exchange(peers_, peers) != peers) nodes_epoch_ = epoch;
  full_ = Serialize(placement);
  outdated_ = false;
}

}  // namespace paceline

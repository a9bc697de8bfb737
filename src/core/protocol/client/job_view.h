#pragma once

#include <vector>

#include "core/model/table_spec.h"
#include "core/protocol/wire/fleet_size.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// Up to this size, waking the receiver costs more than the bytes. So a small slice and the read
// that follows it go to the same replica, together.
constexpr size_t kSmallPayloadBytes = size_t{24} << 10;

// What a client has learned of the job. The session keeps it up to date, and its parts read it.
struct JobView {
  Peer session = 0;
  uint32_t shards = 1;  // The job file's, until a placement says.
  const Catalog* catalog = nullptr;
  pb::LedgerView ledger;
  pb::Placement placement;
  std::vector<std::vector<Peer>> replicas;  // The placement's nodes, shard by shard.
  float pace_seconds = 0;
  bool has_reached_shards = false;            // A primary of each has answered.
  size_t turn_free_bytes = size_t{64} << 10;  // Larger slices and answers wait for a turn.
  uint32_t crowd =
      kCrowd;  // Among so many live workers, clients spare the coordinator their beats.

  bool IsCrowded() const { return ledger.live_workers() >= crowd; }
  // 0 while the shard has none.
  Peer PrimaryOf(uint32_t shard) const {
    if (replicas.empty() || placement.shards(static_cast<int>(shard)).term() == 0) return 0;
    return replicas[shard][placement.shards(static_cast<int>(shard)).primary()];
  }
};

}  // namespace paceline

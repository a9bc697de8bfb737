#pragma once

#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Works out each shard's limit on its tables, and warns of those that are near it.
class CapacityWatch {
 public:
  CapacityWatch(const ReplicaRoster& roster, EventLog& event_log);

  void Review();
  const pb::Capacity& capacity(uint32_t shard) const { return shards_[shard].capacity; }
  // The smallest shard's limit.
  uint64_t CapacityBytes() const;
  // What the fullest shard can still take, once it has made every table in the ledger. An expiry
  // may pass the limit by a sixteenth, as it is what frees a full shard. That leaves half of a
  // restore's headroom.
  uint64_t FreeBytes(const Ledger& ledger, bool for_expiry) const;
  // Whether some shard is full, and the job's records are a real part of what fills it.
  bool LacksRoomForRecords() const;

 private:
  struct Shard {
    pb::Capacity capacity;
    bool nearly_full = false;
  };

  const ReplicaRoster& roster_;
  EventLog& event_log_;
  std::vector<Shard> shards_;
};

}  // namespace paceline

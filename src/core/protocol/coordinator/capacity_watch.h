#pragma once

#include <vector>

#include "core/protocol/coordinator/notebook.h"
#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Works out each shard's limit on its tables, and warns of those that are near it.
class CapacityWatch {
 public:
  CapacityWatch(const ReplicaRoster& roster, Notebook& notebook);

  void Review();
  const pb::Room& room(uint32_t shard) const { return shards_[shard].room; }
  // The smallest shard's limit.
  uint64_t RoomBytes() const;
  // What the fullest shard can still take, once it has made every table in the ledger.
  uint64_t FreeBytes(const Ledger& ledger) const;

 private:
  struct Shard {
    pb::Room room;
    bool nearly_full = false;
  };

  const ReplicaRoster& roster_;
  Notebook& notebook_;
  std::vector<Shard> shards_;
};

}  // namespace paceline

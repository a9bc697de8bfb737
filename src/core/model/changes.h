// What takes a job to another number of shards: a shard's image, or its changes since the one
// before, cut for each new shard.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "core/model/slice_format.h"
#include "core/model/table.pb.h"

namespace paceline {

// The keys that have been written or erased. A table that is not listed may have changed wholly.
using ChangedKeys = std::map<TableId, absl::flat_hash_set<uint64_t>>;

// Its pieces, like an image's, may be made on any thread.
class ShardChanges {
 public:
  // The `sparse` pieces concern only the shards that share keys with this one.
  ShardChanges(pb::ImageHead head, std::vector<PieceMaker> common, std::vector<PieceMaker> sparse);

  // One of the old shards leads each new one. Its first piece is the head, which must be loaded
  // before any other shard's pieces. Their order is free otherwise.
  static uint32_t LeadOf(ShardIndex shard, uint32_t old_shards);
  bool Leads(ShardIndex shard) const { return LeadOf(shard, head_.shards()) == head_.shard(); }

  // One at least.
  size_t PiecesFor(ShardIndex shard) const;
  Payload PieceFor(ShardIndex shard, size_t index) const;

 private:
  pb::ImageHead head_;
  Catalog catalog_;
  std::vector<PieceMaker> common_;
  std::vector<PieceMaker> sparse_;
};

}  // namespace paceline

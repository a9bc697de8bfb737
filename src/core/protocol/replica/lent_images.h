#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "core/model/shard.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// A server that is past its memory gains nothing by dropping or awaiting so little.
constexpr size_t kSmallImageBytes = size_t{16} << 20;

// An image that others download. If it would need too much memory, it gives way, or rounds wait.
struct LentImage {
  // The later give way first. A checkpoint insists once it has lost images.
  enum class Use { kRebuild, kInsistent, kCheckpoint, kStandby, kNone };
  std::atomic<Use> use = Use::kCheckpoint;
  // Its borrowers seem to be gone, so it gives way before the rest.
  std::atomic<bool> idle = false;
  ShardImage pieces;       // The lanes' own. None once it has given way.
  pb::LedgerState ledger;  // Only with a reshard's changes.

  bool HoldsRoundsBack() const { return !idle && use <= Use::kInsistent; }
  // What a new shard gets of a copy, while this lives. Any thread of the read lane may call it.
  ShardImage CutFor(ShardIndex shard) const;
};

// Keeps a shard's lent images within its memory. It belongs to the apply lane.
class LentImages {
 public:
  // What a round will do to the tables.
  struct Change {
    size_t rows = 0;     // The bytes of those that it writes.
    size_t tables = 0;   // Of those that it drops or may rewrite, which an image then keeps alone.
    size_t scratch = 0;  // That it takes meanwhile.
  };
  struct Limits {
    size_t tables_and_pins = SIZE_MAX;
    size_t usable = SIZE_MAX;  // For those, the images and the round together.
    int64_t free = 0;          // As measured before the round, whoever has taken the rest.
  };

  void Add(const std::shared_ptr<LentImage>& image, const Shard& shard);
  // Drops those that would not fit after the change.
  void MakeRoom(const Change& change, const Shard& shard, const Limits& limits);

 private:
  struct Entry {
    std::weak_ptr<LentImage> image;
    size_t table_bytes = 0;  // When it was made. Rows that have gone since stay in its pages.
    size_t left_bytes = 0;   // Of the tables that the shard has left to it.
  };

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace paceline

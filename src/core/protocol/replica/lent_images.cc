#include "core/protocol/replica/lent_images.h"

#include <algorithm>
#include <utility>

#include "core/protocol/wire/message.h"

namespace paceline {
namespace {

size_t Less(size_t all, size_t taken) { return all - std::min(all, taken); }

}  // namespace

ShardImage LentImage::CutFor(ShardIndex shard) const {
  if (std::cmp_not_equal(shard.count, ledger.shards()) || shard.index >= shard.count) return {};
  const auto piece = [this, shard](size_t i) -> Payload {
    if (i > 0) return pieces.copy->PieceFor(shard, i - 1);
    if (!pieces.copy->Leads(shard)) return {};
    pb::ImageHeader header;
    header.set_shard(shard.index);
    *header.mutable_ledger() = ledger;
    return {Serialize(header)};
  };
  return {1 + pieces.copy->PiecesFor(shard), piece};
}

void LentImages::Add(const std::shared_ptr<LentImage>& image, const Shard& shard) {
  std::erase_if(entries_, [](const Entry& entry) { return entry.image.expired(); });
  entries_.push_back({image, shard.bytes()});
}

// Together they may need what one could, or else what pins leave free. The first stays if rounds
// wait for it. A checkpoint's and the tables must leave a quarter of the server's memory for
// pushes. A standby's may take a sixteenth, so that only one replica of a shard can run short.
void LentImages::MakeRoom(const Change& change, const Shard& shard, const Limits& limits) {
  using Use = LentImage::Use;
  std::erase_if(entries_, [](const Entry& entry) {
    const std::shared_ptr<LentImage> image = entry.image.lock();
    return !image || image->pieces.pieces == 0;
  });
  if (entries_.empty()) return;
  struct Ranked {
    std::pair<bool, Use> rank;
    std::shared_ptr<LentImage> image;
    size_t bytes;
  };
  std::vector<Ranked> images;
  for (Entry& entry : entries_) {
    const std::shared_ptr<LentImage> image = entry.image.lock();
    if (!image) continue;
    const size_t gone = Less(entry.table_bytes, shard.bytes() + entry.left_bytes);
    entry.left_bytes += change.tables;
    images.push_back({{image->idle, image->use},
                      image,
                      gone + image->pieces.bytes_after(change.rows + entry.left_bytes)});
  }
  std::ranges::stable_sort(images, {}, &Ranked::rank);
  const size_t most = limits.tables_and_pins;
  const size_t taken = shard.bytes() + shard.pinned_bytes();
  const size_t room = std::min(std::max(shard.bytes(), Less(most, taken)),
                               Less(limits.usable, taken + shard.tracked_bytes() + change.scratch));
  const size_t tables = std::min(most, shard.bytes());
  const size_t room_for_checkpoint = most - tables + std::min(tables, most / 5);
  size_t needed = 0;
  // Pushes and reads stop at the ceiling, and half of what lies above it may go to images.
  int64_t free = limits.free + static_cast<int64_t>(limits.usable / 14 - change.scratch);
  for (const auto& [rank, image, bytes] : images) {
    const size_t limit = rank.second == Use::kRebuild ? room
                         : rank.second == Use::kStandby
                             ? std::min({room, room_for_checkpoint, most / 10})
                             : std::min(room, room_for_checkpoint);
    const bool stays = image == images.front().image && image->HoldsRoundsBack();
    const bool overruns = bytes > kSmallImageBytes && std::cmp_less(free, change.rows);
    if (stays || (needed + bytes <= limit && !overruns)) {
      needed += bytes;
      free -= static_cast<int64_t>(change.rows);
    } else {
      image->pieces = {};
      image->use = Use::kNone;
    }
  }
}

}  // namespace paceline

#include "core/model/changes.h"

#include "core/model/image.h"
#include "core/model/sharding.h"
#include "core/model/slice_builder.h"

namespace paceline {

ShardChanges::ShardChanges(pb::ImageHead head, std::vector<PieceMaker> common,
                           std::vector<PieceMaker> sparse)
    : head_(std::move(head)), common_(std::move(common)), sparse_(std::move(sparse)) {
  // They count what this shard did, and begin again as at a restore.
  head_.clear_evictions();
  head_.clear_evicted_rows();
  for (const pb::TableSpec& spec : head_.tables()) catalog_[TableIdOf(spec.name())] = spec;
}

uint32_t ShardChanges::LeadOf(ShardIndex shard, uint32_t old_shards) {
  return ShardOfPlace(PlacesOf(shard).first, old_shards);
}

size_t ShardChanges::PiecesFor(ShardIndex shard) const {
  const PlaceRange own = PlacesOf({head_.shard(), head_.shards()});
  const PlaceRange wanted = PlacesOf(shard);
  const bool shares_keys = own.first <= wanted.last && wanted.first <= own.last;
  return 1 + common_.size() + (shares_keys ? sparse_.size() : 0);
}

Payload ShardChanges::PieceFor(ShardIndex shard, size_t index) const {
  const bool leads = Leads(shard);
  if (index-- == 0) {
    if (!leads) return {};
    pb::ImageHead head = head_;
    head.set_shard(shard.index);
    head.set_shards(shard.count);
    return EncodeImageHead(head);
  }
  const Payload piece =
      index < common_.size() ? common_[index]() : sparse_.at(index - common_.size())();
  SliceBuilder slices(shard.count, &catalog_, shard.index);
  for (const Section& section : DecodeSlice(piece)) {
    // Shards agree on a table's progress, but not on the stamp of a dense average.
    const bool is_common = section.kind == SectionKind::kProgress && section.plane == 0;
    if (leads || !is_common) slices.Add(section);
  }
  return std::move(slices.Finish()[shard.index]);
}

}  // namespace paceline

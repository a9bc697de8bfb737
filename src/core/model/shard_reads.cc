// The shard's part that answers reads and listings.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/model/shard.h"
#include "core/model/size_limits.h"
#include "core/model/work_sharing.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

size_t SizeOfRows(std::span<const Draft> drafts) {
  size_t bytes = 0;
  for (const Draft& draft : drafts) bytes += draft.bytes();
  return bytes;
}

const TableReader& ReaderOf(const PinnedShard* pin, const StoredTable& table) {
  const TableReader* changed = pin != nullptr ? pin->Changed(table.id()) : nullptr;
  return changed != nullptr ? *changed : table;
}

[[noreturn]] void RefuseWithout(uint64_t version) {
  throw SnapshotLost(fmt::format(
      "the snapshot of version {} is lost: the replicas have dropped it to save memory", version));
}

}  // namespace

const StoredTable* Shard::FindPinned(const PinnedShard& pin, TableId table) const {
  const auto found = tables_.find(table);
  const bool is_older = found != tables_.end() && found->second.declared_after < pin.tables();
  return is_older ? found->second.table.get() : pin.Inherited(table);
}

const StoredTable& Shard::TableFor(const PinnedShard* pin, TableId table) const {
  if (const StoredTable* pinned = pin != nullptr ? FindPinned(*pin, table) : nullptr)
    return *pinned;
  const auto found = tables_.find(table);
  if (found == tables_.end()) RefuseUnknownTable(table);
  if (pin == nullptr) return *found->second.table;
  throw InvalidArgument(fmt::format("table '{}' was declared after this snapshot was taken",
                                    found->second.table->spec().name()));
}

Payload Shard::Read(const Payload& query, std::optional<uint64_t> version) const {
  const PinnedShard* pin = version ? &pins_.at(*version) : nullptr;
  const AgeClocks& clocks = pin != nullptr ? pin->clocks() : clocks_;
  struct Fill {
    const TableReader* table;
    std::span<const uint64_t> keys;
    int64_t clock;
    size_t draft;
    bool averaged;
  };
  Drafts drafts;
  absl::InlinedVector<Fill, 4> fills;
  size_t bytes = 0;
  size_t filled_bytes = 0;
  for (const Section& section : DecodeSlice(query)) {
    const StoredTable& table = TableFor(pin, section.table);
    CheckSectionShape(section, table.spec(), index_, SectionUse::kQuery);
    const TableReader& reader = ReaderOf(pin, table);
    bytes += size_t{section.rows} * std::max(table.spec().dim(), 1U) * sizeof(float);
    if (bytes > kMaxStepBytes) {
      throw InvalidArgument(fmt::format("table '{}' brings this read over the limit of {} GiB",
                                        table.spec().name(), kMaxStepBytes >> 30));
    }
    size_t draft = drafts.size();
    reader.PlanAnswer(section, drafts);
    for (Draft& answer : std::span(drafts).subspan(draft)) answer.plane = 0;
    for (std::span<const uint64_t> keys = section.keys; !keys.empty(); ++draft) {
      fills.push_back({&reader, keys.first(drafts[draft].rows), clocks.Of(section.table), draft,
                       section.plane == kAveragePlane});
      keys = keys.subspan(drafts[draft].rows);
      filled_bytes += drafts[draft].bytes();
      if (drafts[draft].bytes() < kMinSharedBytes) continue;
      // As a part of its own, it can arrive where the reader wants it.
      const Buffer values(drafts[draft].bytes());
      drafts[draft].values = values.As<float>();
      drafts[draft].ready_values = values.Share();
    }
  }
  Payload answer = LayOutSlice(drafts);
  ShareWork(parallel_, filled_bytes, fills.size(), [&](size_t i) {
    const auto fill = fills[i].averaged ? &TableReader::FillAverages : &TableReader::FillAnswer;
    (fills[i].table->*fill)(fills[i].keys, fills[i].clock, drafts[fills[i].draft].values.data());
  });
  return answer;
}

bool Shard::IsAsPinned(const PinnedShard& pin, TableId table) const {
  const auto found = tables_.find(table);
  return found != tables_.end() &&
         std::max(found->second.declared_after, found->second.altered_after) < pin.tables();
}

const PinnedShard& Shard::PinOrRemains(uint64_t version) const {
  return (IsPinned(version) ? pins_ : given_up_).at(version);
}

// What has changed since a version is just what its pin has had to preserve. Without that pin, a
// large table's history has it, and a little more.
std::optional<PinnedTable::Listing> Shard::PlanListing(const pb::ListQuery& query, uint64_t version,
                                                       const pb::ListQuery::Table& asked) const {
  const PinnedShard& pin = PinOrRemains(version);
  if (!IsPinned(version) && !IsAsPinned(pin, asked.id())) RefuseWithout(version);
  const StoredTable& table = TableFor(&pin, asked.id());
  PinnedTable::Listing listing = {.clock = pin.clocks().Of(asked.id()),
                                  .keys_only = query.keys_only(),
                                  .averaged = query.averaged()};
  // Another replica may have begun it, and decided otherwise than this one would.
  const bool is_begun = query.from().position() != 0 &&
                        &asked == &query.tables(static_cast<int>(query.from().table()));
  if (asked.whole() || query.since() == 0 || (is_begun && query.from().whole())) return listing;

  const PinnedShard& since = PinOrRemains(query.since());
  if (!IsPinned(version) || !IsPinned(query.since())) {
    if (IsAsPinned(since, asked.id()) && table.RecallsChangesSince(query.since())) {
      listing.since_marked = query.since();
    } else if (is_begun) {
      RefuseWithout(query.since());
    }
    return listing;
  }
  if (FindPinned(since, asked.id()) != &table ||
      ReaderOf(&since, table).expiry_changes() != ReaderOf(&pin, table).expiry_changes()) {
    return listing;
  }
  const std::optional<size_t> changes = pin.ChangesSince(query.since(), asked.id());
  listing.since = changes ? since.Changed(asked.id()) : nullptr;
  listing.changes = changes.value_or(0);
  return listing.since != nullptr ? std::optional(listing) : std::nullopt;
}

ListedRows Shard::List(const pb::ListQuery& query, uint64_t version) const {
  const PinnedShard& pin = PinOrRemains(version);
  ListedRows listed;
  listed.page.set_clock(pin.clocks().common);
  listed.page.mutable_extra_clocks()->insert(pin.clocks().extra.begin(), pin.clocks().extra.end());
  Drafts drafts;
  size_t bytes = 0;
  uint32_t position = query.from().position();
  bool whole = false;
  for (size_t at = query.from().table(); std::cmp_less(at, query.tables_size());) {
    if (bytes >= kListPageBytes) {
      listed.page.mutable_next()->set_table(at);
      listed.page.mutable_next()->set_position(position);
      listed.page.mutable_next()->set_whole(whole);
      break;
    }
    const pb::ListQuery::Table& asked = query.tables(static_cast<int>(at));
    if (const std::optional<PinnedTable::Listing> listing = PlanListing(query, version, asked)) {
      whole = listing->since == nullptr && listing->since_marked == 0;
      if (whole && position == 0) listed.page.add_begun(asked.id());
      const PinnedTable* changed = pin.Changed(asked.id());
      const std::unique_ptr<PinnedTable> unchanged =
          changed == nullptr ? TableFor(&pin, asked.id()).Pin() : nullptr;
      const size_t first = drafts.size();
      position = (changed != nullptr ? *changed : *unchanged).List(*listing, position, drafts);
      bytes += position != 0 ? kPartBytes : SizeOfRows(std::span(drafts).subspan(first));
    } else {
      position = 0;
    }
    if (position == 0) ++at;
  }
  listed.slice = LayOutSlice(drafts);
  return listed;
}

}  // namespace paceline

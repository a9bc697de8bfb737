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
  const int64_t clock = pin != nullptr ? pin->clock() : clock_;
  struct Fill {
    const TableReader* table;
    std::span<const uint64_t> keys;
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
      fills.push_back(
          {&reader, keys.first(drafts[draft].rows), draft, section.plane == kAveragePlane});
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
    (fills[i].table->*fill)(fills[i].keys, clock, drafts[fills[i].draft].values.data());
  });
  return answer;
}

// What has changed since a version is just what its pin has had to preserve.
ListedRows Shard::List(const pb::ListQuery& query, uint64_t version) const {
  const PinnedShard& pin = pins_.at(version);
  const PinnedShard* since = query.since() != 0 ? &pins_.at(query.since()) : nullptr;
  ListedRows listed;
  listed.page.set_clock(pin.clock());
  Drafts drafts;
  size_t bytes = 0;
  uint32_t position = query.from().position();
  for (size_t at = query.from().table(); std::cmp_less(at, query.tables_size());) {
    if (bytes >= kListPageBytes) {
      listed.page.mutable_next()->set_table(at);
      listed.page.mutable_next()->set_position(position);
      break;
    }
    const pb::ListQuery::Table& asked = query.tables(static_cast<int>(at));
    const StoredTable& table = TableFor(&pin, asked.id());
    const bool whole =
        asked.whole() || since == nullptr || FindPinned(*since, asked.id()) != &table ||
        ReaderOf(since, table).expiry_changes() != ReaderOf(&pin, table).expiry_changes();
    const std::optional<size_t> changes = pin.ChangesSince(query.since(), asked.id());
    const PinnedTable* before = whole || !changes ? nullptr : since->Changed(asked.id());
    if (whole && position == 0) listed.page.add_begun(asked.id());
    if (whole || before != nullptr) {
      const PinnedTable* changed = pin.Changed(asked.id());
      const std::unique_ptr<PinnedTable> unchanged = changed == nullptr ? table.Pin() : nullptr;
      const size_t first = drafts.size();
      position =
          (changed != nullptr ? *changed : *unchanged)
              .List({pin.clock(), before, changes.value_or(0), query.keys_only(), query.averaged()},
                    position, drafts);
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

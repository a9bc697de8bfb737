#include "core/protocol/flow/round_cost.h"

#include <algorithm>

#include "core/model/row_layout.h"
#include "core/model/summer.h"
#include "core/model/whitener.h"

namespace paceline {
namespace {

constexpr uint64_t kBytesBesideRow = 20;  // Its key, and its place in an index or among the copies.
constexpr uint64_t kScratchOfKey = 64;
constexpr uint64_t kScratchOfCount = 96;
constexpr uint64_t kUnlimited = uint64_t{1} << 60;
// A server that lacks this is too small for the program itself.
constexpr uint64_t kLeastRoom = uint64_t{64} << 20;

}  // namespace

RoundCost CostOf(std::span<const SectionHeader> sections, const Catalog& catalog) {
  RoundCost cost;
  for (const SectionHeader& section : sections) {
    if (section.kind != SectionKind::kSparse) continue;
    const auto table = catalog.find(section.table);
    if (table == catalog.end()) continue;
    const pb::TableSpec& spec = table->second;
    const uint64_t bytes = section.wide_bytes();
    cost.rows += section.rows * (RowLayout(spec).width * sizeof(float) + kBytesBesideRow);
    cost.scratch += (Whitens(spec) ? 3 : 2) * bytes +
                    section.rows * (kScratchOfKey + (CountsSteps(spec) ? kScratchOfCount : 0));
    if (spec.max_rows() > 0) cost.disk += bytes;
  }
  return cost;
}

// The capacity is the tables' half of the memory.
uint64_t UsableMemory(const pb::Capacity& capacity) {
  return capacity.has_memory() ? 2 * capacity.memory() - capacity.memory() / 4 : kUnlimited;
}

RoundCost RoomForRound(uint64_t taken_bytes, const pb::Capacity& capacity) {
  const uint64_t usable = UsableMemory(capacity);
  // Tables that are far past their limit must still be trained.
  const uint64_t least = std::max(kLeastRoom, capacity.memory() / 8);
  return {.scratch = std::max(usable - std::min(taken_bytes, usable), least),
          .disk = capacity.has_disk() ? capacity.disk() : kUnlimited};
}

}  // namespace paceline

#include "core/protocol/ledger/max_rows.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/model/admission.h"
#include "core/model/row_layout.h"
#include "core/model/row_map.h"
#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

// Half of a table's slots. The rest take a round's new rows before the coldest go.
constexpr uint64_t kMaxRowsOnShard = 1 << 30;

uint64_t BytesOfRow(const pb::TableSpec& spec, bool with_counts) {
  constexpr uint64_t kManyRows = 1 << 20;
  const uint64_t row = RowMap::BytesFor(kManyRows, RowLayout(spec).width) / kManyRows + 2;
  if (!with_counts || !AdmitsByCount(spec)) return row;
  return row + Admission::MostBytes(kManyRows) / kManyRows + 2;
}

// 0 for a table without `max_rows`. It may be past any integer's range.
double BoundOf(const pb::TableSpec& spec) {
  if (spec.max_rows() == 0) return 0;
  return static_cast<double>(spec.max_rows()) *
         static_cast<double>(BytesOfRow(spec, /*with_counts=*/true));
}

}  // namespace

std::string MaxRowsError(const pb::TableSpec& spec, const pb::LedgerState& state, uint32_t shards,
                         uint64_t capacity_bytes) {
  if (spec.max_rows() == 0 || spec.dim() == 0) return "";
  shards = std::max(shards, 1U);
  // A move to more shards is the remedy for bounds that earlier rules let pass the room together.
  const bool is_joint = state.rules() >= kRulesWithJointBounds && shards <= state.shards();
  uint64_t others = 0;
  for (const pb::TableRecord& table : state.tables()) {
    if (is_joint && table.spec().name() != spec.name())
      others += static_cast<uint64_t>(BoundOf(table.spec()) / shards);
  }
  const uint64_t row_bytes = BytesOfRow(spec, is_joint);
  // The rest is for the queues of cold rows, a roomy index and the last page.
  const uint64_t room = capacity_bytes - capacity_bytes / 8;
  const uint64_t fit =
      std::min((room - std::min(others, room)) / row_bytes, kMaxRowsOnShard) * shards;
  if (spec.max_rows() <= fit) return "";
  const std::string beside =
      others == 0 ? "" : fmt::format(", beside the {} MB of other tables' max_rows", others >> 20);
  return fmt::format(
      "the shards have no room for {} rows of table '{}', at {} bytes each{}. {}, or use more "
      "shards, or give the servers more memory or disk",
      spec.max_rows(), spec.name(), row_bytes, beside,
      fit == 0 && others > 0 ? "Lower those" : fmt::format("Write max_rows={} or less", fit));
}

bool RaisesBound(const pb::TableSpec& before, const pb::TableSpec& after) {
  return BoundOf(after) > BoundOf(before);
}

}  // namespace paceline

// How much a round counts for: its share of a clock, the age of its reads, and its learning rates.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/model/round_scale.h"
#include "core/model/table_set.h"
#include "core/protocol/ledger/fleet.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/tables.h"

namespace paceline {

// Its examples. A push that gives none counts as one, and an empty or weightless push as none.
uint64_t WeightOf(const pb::Step& step, uint32_t shards);

template <typename Visit>
void ForEachPushedTable(const pb::LedgerState& state, const pb::Step& step, const Visit& visit) {
  const auto count = static_cast<uint32_t>(state.tables_size());
  const auto visit_known = [&](uint32_t number) {
    if (number >= count) return;
    const pb::TableRecord& table = state.tables(static_cast<int>(number));
    // A later table may have taken the number of one that was dropped.
    if (step.seen_version() != 0 && table.declared_version() > step.seen_version()) return;
    if (!IsDropped(table)) visit(number, table);
  };
  if (step.has_tables()) return ForEachTable(step.tables(), visit_known);
  for (uint32_t number = 0; number < count; ++number) visit_known(number);
}

// Call for each table once a round is weighed.
void NoteMomentum(pb::TableRecord& table, const RoundScale& scale);

// `ledger` has applied at most the manifest's steps. They are added to `fleet`.
RoundScale WeighRound(const Ledger& ledger, const pb::Manifest& manifest, FleetDraft& fleet);

}  // namespace paceline

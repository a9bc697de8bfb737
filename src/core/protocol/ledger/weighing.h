// How much a round counts for: its share of a clock, the age of its reads, and its learning rates.
#pragma once

#include "core/model/round_scale.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Its examples. A push that gives none counts as one, and an empty push as none.
uint64_t WeightOf(const pb::Step& step, uint32_t shards);

// Call for a worker's join and for each of its steps. One that idles counts in no clock's weight.
void MarkActive(pb::WorkerRecord& worker, const pb::LedgerState& state);

// `ledger` has applied the manifest's steps and nothing else of it.
RoundScale WeighRound(const Ledger& ledger, const pb::Manifest& manifest);

}  // namespace paceline

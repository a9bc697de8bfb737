// Workers in lockstep that scale their losses skip a step together and keep one scale, as DDP's do.
// In other modes the job keeps the latest scale only for a new process to begin from.
#pragma once

#include <set>

#include "core/model/table_spec.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// The tables that take none of this round's gradients. Only a step under a scaler has agreed to
// that, so there are none if any other step trains one of them.
std::set<TableId> SkippedTables(const pb::LedgerState& state, const pb::Manifest& manifest);

// Call for each round that has steps.
void NoteScales(pb::LedgerState& state, const pb::Manifest& manifest);

// Before rules 12, the fleet's scale ended with the last worker that had it.
void ForgetScaler(pb::LedgerState& state, pb::WorkerRecord& worker);

}  // namespace paceline

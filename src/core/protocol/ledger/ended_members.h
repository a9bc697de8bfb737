// How far dead members came, for a process that wakes with tickets pending once its record is gone.
// The archive cannot always say, since a rollback replaces it. No restore changes this list.
#pragma once

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Call it before the record is archived, or taken over by another process.
void NoteEnded(pb::LedgerState& state, const pb::WorkerRecord& worker);
// For a takeover. A process that finds no cursor, or that trains a pass instead, cannot go back to
// the batches of the one before, so a rollback must not count on that.
void SetOwnBatchesApart(pb::LedgerState& state, pb::WorkerRecord& worker);
// Null if it is not listed.
const pb::EndedMember* FindEnded(const pb::LedgerState& state, MemberId member);

}  // namespace paceline

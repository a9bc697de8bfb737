// How far dead members came, for a process that wakes with tickets pending once its record is gone.
// The archive cannot always say, since a rollback replaces it. No restore changes this list.
#pragma once

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Call it before the record is archived, or taken over by another process.
void NoteEnded(pb::LedgerState& state, const pb::WorkerRecord& worker);
// Likewise for a takeover. If the record's process has closed with no cursor, the next one cannot
// go back to its batches, so a rollback must not count on that.
void SetOwnBatchesApart(pb::LedgerState& state, pb::WorkerRecord& worker);
// Null if it is not listed.
const pb::EndedMember* FindEnded(const pb::LedgerState& state, MemberId member);

}  // namespace paceline

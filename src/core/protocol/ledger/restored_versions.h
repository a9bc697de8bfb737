// Tells whether a table still holds a write, whatever rollbacks and drops have come since.
//
// A table holds the writes from its declaration on. A restore declares it anew, so it notes the
// versions that the saved table held. Another job uses the same numbers, but not the same terms.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "core/protocol/ledger/lineage.h"

namespace paceline {

// For a table of `saved`, before it is declared anew.
void NoteRestore(const pb::LedgerState& saved, pb::TableRecord& table);
// `terms` are those of the history in which the write was made.
bool HoldsWrite(const pb::TableRecord& table, Version written, const Terms& terms);

// The workers' own batches that a checkpoint brings count as trained at its restore, since its
// versions may be another job's. The ledger notes which they were, for a rollback that keeps them.
// None if it has none. `named` are the workers whose positions the ledger is sent.
std::optional<pb::RestoredBatches> BatchesOf(const pb::LedgerState& saved,
                                             const std::set<std::string>& named);
void NoteRestore(const pb::RestoredBatches& batches, pb::LedgerState& state);
// The job's version up to which a checkpoint has the own batches that restores have brought.
Version RestoredBatchesKeptBy(const pb::LedgerState& saved, const pb::LedgerState& state);

}  // namespace paceline

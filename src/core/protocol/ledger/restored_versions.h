// Tells whether a table still holds a write, whatever rollbacks and drops have come since.
//
// A table holds the writes from its declaration on. A restore declares it anew, so it notes the
// versions that the saved table held. Another job uses the same numbers, but not the same terms.
#pragma once

#include "core/protocol/ledger/lineage.h"

namespace paceline {

// For a table of `saved`, before it is declared anew.
void NoteRestore(const pb::LedgerState& saved, pb::TableRecord& table);
// `terms` are those of the history in which the write was made.
bool HoldsWrite(const pb::TableRecord& table, Version written, const Terms& terms);

}  // namespace paceline

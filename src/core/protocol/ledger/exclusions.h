// Files that the operator keeps out of a pass, by a path at or above theirs, and then by their
// bytes.
//
// Such a file is taken like any other, so that its bytes are known, and its items are set aside.
// Those that a worker holds already are left to it: it sees the part's refusal.
#pragma once

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

bool IsExcluded(const pb::Part& part);

// Throws InvalidArgument, changing nothing.
void ChangeExclusions(pb::LedgerState& state, const pb::Command::Exclude& change);
// A job keeps its own through a restore, and gains the checkpoint's.
void AddExclusionsOf(const pb::LedgerState& saved, pb::LedgerState& state);
// Sets aside what is excluded, and queues what no longer is. True if it has set items aside.
bool ApplyExclusions(pb::LedgerState& state, pb::PassRecord& pass);

}  // namespace paceline

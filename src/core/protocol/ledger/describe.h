#pragma once

#include "core/protocol/wire/status.pb.h"

namespace paceline {

constexpr const char* kRestoreFinished = "finished a restore";  // How that event ends.

// The part of a status that the ledger alone can tell, with its workers in the ledger's order.
void DescribeLedger(const pb::LedgerState& state, pb::Status& status);

}  // namespace paceline

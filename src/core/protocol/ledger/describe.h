#pragma once

#include "core/protocol/wire/status.pb.h"

namespace paceline {

// The part of a status that the ledger alone can tell, with its workers in the ledger's order.
void DescribeLedger(const pb::LedgerState& state, pb::Status& status);

}  // namespace paceline

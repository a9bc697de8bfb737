#pragma once

#include <string>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/wire/messages.pb.h"

namespace paceline {

// All of it comes from one version, so a horizon never arrives without the schedule behind it.
void FillLedgerView(const Ledger& ledger, const pb::ClientBeat& beat, pb::LedgerView& view);

// Whether the clocks have moved in a way that could change what the worker does next.
bool ClocksConcern(const Client& client, const Ledger& ledger);

// Whether a barrier has called the worker, or opened for it, and it has yet to hear.
bool SeatsConcern(const Client& client, const Ledger& ledger);

// Changes when the ledger has news for every worker, and not only for those in the last round.
std::string NewsForAll(const Ledger& ledger);

}  // namespace paceline

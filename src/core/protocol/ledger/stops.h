// Stops, which end the workers' loops. The ledger counts them, and notes for each the last member
// that it has reached.
//
// Ranks that decide together each ask for a stop, and a slow one's request must not end the loops
// that the others have begun since. So a request counts as an earlier stop if one of its name has
// reached its sender. Any other is a new stop. One with no name is final: nobody can clear it, so a
// second does no harm. See journal/named-stops.md.
#pragma once

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Why the ledger refuses the request; empty if it does not.
std::string StopError(const pb::Command::Stop& stop, const pb::LedgerState& state);
// False if it counts as an earlier stop.
bool CountStop(const pb::Command::Stop& stop, pb::LedgerState& state);
// A hash of the latest stop's name, or 0 if it has none.
uint64_t NameOfLatestStop(const pb::LedgerState& state);

}  // namespace paceline

// Stops, which end the workers' loops. The ledger counts them, and notes for each the last member
// that it has reached.
//
// Ranks that decide together each ask for a stop, and a slow one's request must not end the loops
// that the others have begun since. So a request counts as an earlier stop if one of its name has
// reached its sender. Any other is listed anew, for the workers that have come since: each heeds a
// name only once, as client/stops.h has it. A stop with no name is final: nobody can clear it, so a
// second does no harm. See journal/named-stops.md.
#pragma once

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Why the ledger refuses the request; empty if it does not.
std::string StopError(const pb::Command::Stop& stop, const pb::LedgerState& state);
// False if it counts as an earlier stop.
bool CountStop(const pb::Command::Stop& stop, pb::LedgerState& state);
// From that number on, since the stop that was then the latest may have reached more workers since.
void ListStops(const pb::LedgerState& state, uint64_t heard,
               google::protobuf::RepeatedPtrField<pb::NamedStop>& stops);

}  // namespace paceline

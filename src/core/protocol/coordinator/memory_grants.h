#pragma once

#include <vector>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Primaries can each be full of parts of steps that wait for memory at another. So they keep some
// room, which only the coordinator gives out: to whole steps, on all shards at once, oldest first.
//
// Every wait for memory ends. A granted step needs nothing more to become whole, and the room is
// given out anew once no commit can be expected to return it. Returns those who got a grant.
std::vector<Client*> GrantMemory(ClientRoster& clients, bool commit_is_coming, Time heard_since);

}  // namespace paceline

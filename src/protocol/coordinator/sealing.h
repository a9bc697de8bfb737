// When to seal a round, and what goes in it.
#pragma once

#include "protocol/coordinator/client_roster.h"
#include "protocol/coordinator/quorum.h"

namespace paceline {

// `oldest_ready` is how long steps have been ready, and `pace` the fleet's step, or 0.
// `last_round` is how long the last round with steps took to commit.
bool RoundIsDue(const Ledger& ledger, const ClientRoster& clients, const Quorum& quorum,
                Duration oldest_ready, Duration pace, Duration last_round);

// Everything that the ledger can take next, without the round's identity.
pb::Manifest DraftManifest(const Ledger& ledger, ClientRoster& clients);

// The ready steps that the primaries have not been told of.
pb::Instalment DraftInstalment(ClientRoster& clients);

}  // namespace paceline

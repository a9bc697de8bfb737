// When to seal a round, and what goes in it.
#pragma once

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/quorum.h"

namespace paceline {

struct RoundTimes {
  Duration oldest_ready{};   // For how long steps have been ready.
  Duration pace{};           // The fleet's step, or 0.
  Duration last_round{};     // How long the last round with steps took to commit.
  Duration worth_waiting{};  // For the bytes that a longer round saves.
};

bool RoundIsDue(const Ledger& ledger, const ClientRoster& clients, const Quorum& quorum,
                const RoundTimes& times);

// Followers ride on the workers' rounds. If none comes, they get one without steps, since each
// round with steps logs a sum. `since_steps` is the time since the last of those committed.
bool FollowersNeedRound(const Ledger& ledger, const ClientRoster& clients, Duration pace,
                        Duration since_steps);

// Leases run out only in rounds, so a job that idles needs some while a holder is absent.
bool LeasesNeedRound(const Ledger& ledger, const ClientRoster& clients, Duration since_round);

// Everything that the ledger can take next, without the round's identity.
pb::Manifest DraftManifest(const Ledger& ledger, ClientRoster& clients, bool with_steps);

// The ready steps that the primaries have not been told of.
pb::Instalment DraftInstalment(ClientRoster& clients);

}  // namespace paceline

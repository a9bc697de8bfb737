// Times that pace clients' beats and views, and rounds. Those marked
// "scaled" grow with a large fleet, by ForFleet.
#pragma once

#include "core/base/time.h"

namespace paceline {

// ---- Beats and views

constexpr Duration kSessionTick = 50ms;
// Timers are checked at ticks, so an interval of whole ticks is set a little short.
constexpr Duration kTickSlack = 10ms;
constexpr Duration kClientBeatInterval = 2 * kSessionTick - kTickSlack;     // Scaled.
constexpr Duration kCoordinatorSearchInterval = kSessionTick - kTickSlack;  // Scaled.
constexpr Duration kSlowestCoordinatorSearch = 1s;
// The usual most between two beats. So a beat with no news is answered if the last view is this
// old, and a coordinator that missed its ticks for this long blames nobody for silence. Scaled.
constexpr Duration kBeatOverdue = 3 * kSessionTick;
// A client that no view has shown to be heard for this long turns to every coordinator. Scaled.
constexpr Duration kCoordinatorSilenceForClient = 7 * kSessionTick;

static_assert(kBeatOverdue + 2 * kClientBeatInterval < kCoordinatorSilenceForClient,
              "one lost beat must not send a client looking for another coordinator");

// ---- Rounds

constexpr Duration kInstalmentInterval = 15ms;
constexpr Duration kUrgentInstalmentInterval = 1ms;
// Each instalment and each round costs messages to every shard.
constexpr Duration kInstalmentTimePerShard = 400us;
constexpr Duration kRoundTimePerShard = 400us;
constexpr Duration kShortestPacedRound = 10ms;    // Below this, the tick is too coarse to pace by.
constexpr Duration kWorkerReviewInterval = 40ms;  // Scaled.
// Of a round, a recovery or etcd. Past this, `status` names it, and no worker is blamed.
constexpr Duration kNoticeableDelay = 500ms;
// With no progress for this long the job cannot commit, and a new coordinator makes way for
// another.
constexpr Duration kStuckRound = 5s;
// After the ledger has failed on a round that no client is to blame for.
constexpr Duration kFailedTrialPause = 1s;

static_assert(kWorkerReviewInterval < kClientBeatInterval, "a review must see every beat");

}  // namespace paceline

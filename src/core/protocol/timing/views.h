// Times that pace clients' beats and views, rounds, and a coordinator's recovery. Those marked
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
// A beat with no news is answered if the last view is this old: every second one. Scaled.
constexpr Duration kLongestWithoutView = 3 * kSessionTick;
// A client that no view has shown to be heard for this long turns to every coordinator. Scaled.
constexpr Duration kCoordinatorSilenceForClient = 7 * kSessionTick;

// In a crowd, a client that is no worker and has asked nothing for this long beats so many times
// more rarely. The views that it gets are then up to a second and a half old.
constexpr Duration kIdleBeforeRest = 1s;
constexpr int kRestingSlowness = 16;

// A step reads nothing on an older view than this, and a rollback takes at least as long.
// So a worker that is cut off does not read what a finished rollback has undone.
constexpr Duration kViewLease = 2s;

// A worker that has called a standby for this long hears no active coordinator. Scaled.
constexpr Duration kStrayWorkerSpan = kClientBeatInterval + kSessionTick;

static_assert(kLongestWithoutView + 2 * kClientBeatInterval < kCoordinatorSilenceForClient,
              "one lost beat must not send a client looking for another coordinator");

// ---- Rounds

constexpr Duration kInstalmentInterval = 15ms;
constexpr Duration kUrgentInstalmentInterval = 1ms;
// Each instalment and each round costs messages to every shard.
constexpr Duration kInstalmentTimePerShard = 400us;
constexpr Duration kRoundTimePerShard = 400us;
constexpr Duration kShortestPacedRound = 10ms;    // Below this, the tick is too coarse to pace by.
constexpr Duration kWorkerReviewInterval = 40ms;  // Scaled.
// Past this, it is the servers that the job waits for, and no worker is blamed.
constexpr Duration kSlowRound = 500ms;
// A round that has not moved for this long is reported as a job that cannot commit.
constexpr Duration kStuckRound = 10 * kSlowRound;
// After the ledger has failed on a round that no client is to blame for.
constexpr Duration kFailedTrialPause = 1s;

static_assert(kWorkerReviewInterval < kClientBeatInterval, "a review must see every beat");

// ---- Recovery

constexpr Duration kRecoveryRetry = 60ms;
// Requests for the ledger back off to this, since one of release 0.1.0 may be of any size.
constexpr Duration kSlowestLedgerRetry = 2s;
constexpr Duration kNoticeableRecovery = 500ms;  // From then on, clients are told what it awaits.
// A coordinator that cannot commit on top of the round that it inherited resigns.
constexpr Duration kStrandedAfter = 5s;
// A coordinator that missed its ticks for this long blames nobody for silence.
constexpr Duration kCoordinatorStall = 150ms;

}  // namespace paceline

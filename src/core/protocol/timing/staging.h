// How long clients and replicas wait for each other over pushes and reads. None of these is a time
// for a transfer: each counts from the last sign of progress.
#pragma once

#include <cstddef>

#include "core/base/time.h"

namespace paceline::timing {

// ---- Turns

// More than the fewest turns are open at once only while each ends within this.
inline constexpr Duration kTurnHorizon = 100ms;
// A peer whose bytes have stopped for this long gives up its turn. One retransmission is quicker.
inline constexpr Duration kTurnLapse = 300ms;
// And after this long its memory and its place in the queue.
inline constexpr Duration kTurnExpiry = 10 * kTurnLapse;
// Rounds wait no longer for the pieces of an observer's answer.
inline constexpr Duration kStandstillForObserver = 500ms;
// After so long between two ticks, it is the replica that has stood still, and not its reader.
inline constexpr Duration kReplicaPause = 1s;

// ---- Pushes

inline constexpr Duration kFirstProbe = 200ms;
inline constexpr Duration kSlowestProbe = 4 * kFirstProbe;
inline constexpr Duration kQueuedProbe = 2 * kFirstProbe;
// With this many receipts missing, probes are as many times rarer.
inline constexpr size_t kLongestProbeStretch = 8;
// A primary that owes an answer is reported after this, unless others are as slow.
inline constexpr Duration kPrimarySilence = 500ms;
inline constexpr Duration kSlownessLifetime = 5s;
// From then on the transport is asked whether bytes still move.
inline constexpr Duration kWatchAfter = kTurnHorizon;
// An upload's client may have gone, and no ledger entry would ever say so.
inline constexpr Duration kUploadLifetime = 120s;
// While the rest of an upload is on its way, its client asks after the slices that are staged.
inline constexpr Duration kUploadRenewalGap = kUploadLifetime / 4;
// A write whose call timed out is kept this long for the call's repeat, and is then withdrawn.
inline constexpr Duration kRepeatWindow = 60s;
// How long a granted step waits for a commit of the steps that fill its round.
inline constexpr Duration kWaitForNamedSteps = 30s;
inline constexpr Duration kWaitForOtherSteps = 1s;
// Of a request from a client that has seen a newer version than the replica.
inline constexpr Duration kLongestPark = 2s;

static_assert(kFirstProbe < kPrimarySilence, "one lost message must not blame a primary");
static_assert(kWatchAfter < kFirstProbe, "bytes that move need no probe");
static_assert(2 * kQueuedProbe < kTurnExpiry, "one lost probe must not cost a place in the queue");

// ---- Reads

inline constexpr Duration kQuickestHedge = 30ms;
inline constexpr Duration kUnknownReadTime = 250ms;
inline constexpr Duration kSlowestReadRetry = 2s;
// How often a replica tells a reader that it is still in the queue.
inline constexpr Duration kQueueNotice = 150ms;
// A large read goes to another replica after this long with no notice and no bytes.
inline constexpr Duration kLargeReadSilence = 3 * kQueueNotice;
// How often a replica that is avoided gets a chance to answer.
inline constexpr Duration kReplicaPing = 400ms;
inline constexpr Duration kShardSilence = 1s;

static_assert(2 * kReplicaPing < kShardSilence, "one lost ping must not blame a shard");

}  // namespace paceline::timing

// How quickly servers notice each other's failures. journal/full-links.md has the reasons.
#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace paceline::timing {

inline constexpr Duration kReplicaTick = 50ms;
inline constexpr Duration kCoordinatorTick = 5ms;
// The least for which TCP stands still when a lone packet is lost.
inline constexpr Duration kRetransmission = 200ms;

// ---- Stalls of one connection

// A node that others can vouch for is given this long: until the transport has given up its
// connection, and made another.
inline constexpr Duration kConnectionUnanswered = 7 * kRetransmission;
inline constexpr Duration kLongestStall = 2500ms;
static_assert(kLongestStall > kConnectionUnanswered + 4 * kRetransmission);

// Full queues drop packets, and show in round trips. On idle links this adds next to nothing.
constexpr Duration StretchedBy(Duration round_trip, Duration patience) {
  return std::max(patience, std::min(patience + 16 * round_trip, kLongestStall));
}
inline constexpr Duration kRoundTripHalfLife = 4s;

// After this silence, others are asked whether the bytes of a worker or a replica still reach them.
inline constexpr Duration kInquiryAfter = 250ms;
inline constexpr Duration kInquiryGap = 100ms;
// Once its link has room again, a connection may take this long to try again.
inline constexpr Duration kCrowdingAftermath = kConnectionUnanswered;
// Transfers excuse no longer a silence than this, since a link may be cut as well as full.
inline constexpr Duration kLongestCrowding = 2 * kLongestStall;

// ---- Replicas and the coordinator

// A replica that takes longer than this to read its disk reports its progress, as often.
inline constexpr Duration kLoadingReportGap = 500ms;
// For one large round, or the wait for its first beat.
inline constexpr Duration kLongestPauseInLoading = 15s;

// Beats and pulses leave at every second tick, even if ticks come a little early.
inline constexpr Duration kReplicaBeatGap = 2 * kReplicaTick;
inline constexpr Duration kReplicaBeatDue = kReplicaBeatGap - kReplicaTick * 3 / 5;
inline constexpr Duration kReplicaBeatOverdue = kReplicaBeatGap + kReplicaTick;
inline constexpr int kTicksBetweenStandbyBeats = 4;
inline constexpr Duration kStandbyBeatGap = kTicksBetweenStandbyBeats * kReplicaTick;
inline constexpr Duration kGreetingGap = 80ms;
inline constexpr Duration kStandbyGreetingGap = 300ms;
// A replica that has missed three greetings stops beating, and one that hears nobody says so.
inline constexpr Duration kGreetingSilence = 3 * kGreetingGap + 2 * kCoordinatorTick;
inline constexpr Duration kStandbyGreetingSilence = 3 * kStandbyGreetingGap;
static_assert(kGreetingSilence > 2 * kReplicaBeatGap);

// After this silence, the coordinator also sends by way of a replica's peer.
inline constexpr Duration kRelayAfter = kReplicaBeatGap + kReplicaTick * 3 / 2;
// Neither the replica nor a peer on its behalf has been heard.
inline constexpr Duration kReplicaSilence = 450ms;
// A peer's word is up to two beats old, and must survive one loss.
static_assert(kReplicaSilence > 2 * kReplicaBeatGap + kRetransmission);
static_assert(kReplicaSilence > 2 * kStandbyBeatGap);
static_assert(kReplicaSilence > kRelayAfter + kGreetingGap + kReplicaBeatGap);
// A queue that overflows can drop a connection twice running, and every witness's with it. So a
// node or a worker gets longer while round trips show such a queue.
inline constexpr Duration kFullQueueRoundTrip = 8ms;
inline constexpr Duration kFullQueueGrace = 300ms;
static_assert(kReplicaSilence + kFullQueueGrace > kReplicaBeatGap + 3 * kRetransmission);
constexpr Duration GraceFor(Duration round_trip) {
  return round_trip >= kFullQueueRoundTrip ? kFullQueueGrace : 0s;
}
inline constexpr Duration kRepeatDirective = 60ms;
// A replica calls a coordinator that has not greeted it for this long, and keeps calling.
inline constexpr Duration kHelloAfter = kStandbyGreetingGap + kReplicaTick;
inline constexpr Duration kHelloGap = kStandbyBeatGap;
// By then a coordinator that has just started knows of every replica that runs.
inline constexpr Duration kTimeToMeet = kHelloAfter + kHelloGap + kReplicaBeatGap;

// ---- Rounds

inline constexpr Duration kRepeatSeal = kReplicaBeatGap + 20ms;
// A small step may be called ready for this long while its slices are still on their way, and a
// primary holds a seal for longer than that before it reports one missing.
inline constexpr Duration kLongestEarlyReady = 50ms;
inline constexpr Duration kLongestHeldSeal = 2 * kLongestEarlyReady;
static_assert(kLongestHeldSeal + kReplicaTick < kReplicaSilence);
// No byte of a summed round has reached the backups that lack it.
inline constexpr Duration kDeltaSilence = kReplicaSilence;
// A sum may take this much longer than earlier rounds did, on top of a factor.
inline constexpr Duration kSlownessMargin = 2s;
// The next round tells the log that the last is committed. If none comes, a record of its own does.
inline constexpr Duration kLongestUnloggedCommit = 2 * kReplicaTick;
// From then on `status` names the shard that a round waits for.
inline constexpr Duration kNoticeableRound = 500ms;

// ---- Slow machines

// Machines are compared once in this time.
inline constexpr Duration kHealthSpan = 500ms;
static_assert(kHealthSpan > 2 * kStandbyBeatGap);
// One loses roles once it has been slow for this long, and gets them back once it has been well.
inline constexpr Duration kSlowSpell = kLongestStall + kHealthSpan;
// One that is slow again within this time must then be well for twice as long.
inline constexpr Duration kRelapseWindow = 300s;

// ---- Naming primaries

// In a new job, each shard's home gets a moment to report, so that primaries are spread.
inline constexpr Duration kWaitForPreferredInNewJob = 2s;
// A primary that is suspected before it has served this long doubles the patience with the next.
inline constexpr Duration kSettledTerm = 3s;
inline constexpr Duration kHomeHoldDown = 15s;

// ---- Catching up

// For a round that is known to exist, before it is fetched; and for the answer to a fetch.
inline constexpr Duration kRoundArrival = kReplicaTick / 2;
inline constexpr Duration kFetchSilence = 3 * kReplicaTick;
// For a silent peer, once another has refused. A lender is known to have the rounds.
inline constexpr Duration kRefusalWait = 500ms;
inline constexpr Duration kRefusalWaitWithLender = 2 * kLongestStall;
static_assert(kRefusalWait > 2 * kFetchSilence);
inline constexpr Duration kImagePieceSilence = 250ms;  // It doubles with each retry.
// A replica that cannot log a round for this long counts for no operator, and a spare may fill in.
inline constexpr Duration kNoticeableStall = 10s;
// An image that nobody asks for is let go.
inline constexpr Duration kIdleImageLifetime = 60s;
// Rounds are kept for a peer until it has been silent for this long.
inline constexpr Duration kLendingSilence = 30s;
inline constexpr Duration kLendingReminder = 1s;
static_assert(kLendingSilence > kLendingReminder + 4 * kLongestStall);

// ---- The commit record

inline constexpr Duration kRecordWriteGap = 40ms;
inline constexpr Duration kRecordWatchGap = 50ms;
inline constexpr Duration kEagerRecordWatchGap = 15ms;
// Leaves room for a successor's swap to find the value that it read.
inline constexpr Duration kRecordWriteGapWhenCutOff = 3 * kRecordWatchGap;
inline constexpr Duration kEtcdRequest = 150ms;  // It stretches while etcd is slow.
// The record has not changed. The holder has time to pass over one member of etcd, and a handshake.
inline constexpr Duration kRecordSilence = 400ms;
static_assert(kRecordSilence > kRecordWriteGap + kRecordWatchGap + kEtcdRequest * 3 / 2);
static_assert(kRecordSilence > kRecordWriteGapWhenCutOff + kRecordWatchGap);
// From then on a standby's `status` blames etcd.
inline constexpr Duration kNoticeableRecordSilence = 1s;
static_assert(kNoticeableRecordSilence > 2 * kRecordSilence);
// A holder that a replica has heard more recently than this is alive.
inline constexpr Duration kHolderSilence = kGreetingGap + kStandbyBeatGap + 20ms;
static_assert(kHolderSilence < kRecordSilence);
// A broken connection is only a hint: the holder keeps the record if it goes on writing.
inline constexpr Duration kRecordSilenceWithLostHolder = 2 * kRecordWriteGap;
inline constexpr Duration kWaitWithCutOffHolder = 2 * kRecordWatchGap;
inline constexpr Duration kWaitForEachRank = 20ms;
// Workers need a moment to find a new holder, and those that can hear none must not keep it moving.
inline constexpr Duration kShortestTerm = 2s;
// One that has committed nothing for this long yields to a standby that hears more replicas.
inline constexpr Duration kStrandedAfter = 5s;
inline constexpr Duration kWaitForEachVainTerm = 500ms;
// A coordinator asks the others to take over from its twin. They may be cut off, and lose it again.
inline constexpr Duration kTwinUnseatingGap = 5s;
// In a longer gap between a holder's writes, another may have run the job and etcd been put back.
inline constexpr Duration kLongestUnprovedGap = kLongestStall;

}  // namespace paceline::timing

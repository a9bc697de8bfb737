// Which versions the replicas keep for snapshot reads, and for whom.
#pragma once

#include <chrono>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"
#include "core/protocol/wire/pins.pb.h"

namespace paceline {

// Each pin costs a round one more lookup for each row that it writes.
constexpr int kMaxPins = 16;
constexpr int kMaxPinHolds = 16384;

// A hold lapses unless its client renews it. An outage counts for little of that time.
constexpr std::chrono::milliseconds kPinLease = std::chrono::seconds(60);
constexpr std::chrono::milliseconds kPinRenewalInterval = kPinLease / 3;

constexpr const char* kSnapshotLapsed =
    "the snapshot was freed, since the job did not hear from this process for a minute: take "
    "another";

struct PinAsker {
  Peer session = 0;
  uint64_t sequence = 0;
};

// A pin of the ledger's present version, with no holds.
pb::Pin MomentOf(const pb::LedgerState& state);

// Returns the version that the request concerns. Throws InvalidArgument before it changes anything.
// A pin up to `resharded_at` lies on servers that the asker may never have known, and is not
// shared.
Version RunPinRequest(pb::Pins& pins, const pb::PinRequest& request, PinAsker asker, pb::Pin now,
                      Version resharded_at = 0);
// They will fetch their next version whole.
void DropFollowers(pb::Pins& pins);
// A resting hold may be moved to an older version. Returns where it is, or 0 if it has lapsed.
Version SetResting(pb::Pins& pins, PinAsker holder, bool resting);
void NoteTablesChanged(pb::Pins& pins, Version version);
// Ends every round.
void ExpirePins(pb::Pins& pins, int64_t unix_millis);

// Those that count towards kMaxPins.
int LimitedPins(const pb::Pins& pins);

}  // namespace paceline

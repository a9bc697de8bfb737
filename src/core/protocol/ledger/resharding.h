// How a job moves to another number of shards, on the servers of its next layout.
//
// A round may make a Copy, which those servers fetch: first a whole one, and then changes. Each
// leaves them with the job's true state at that version, as if they had an old disk. Once they all
// have the latest round, a fence is logged on top of it, and the commit record names their layout.
// A new generation then goes on from that round, as after any failover.
//
// The fence is never committed, and no client sees it. It is there for a recovery on the old
// servers, if the record has not named the new ones yet, or has forgotten them. That must take over
// the fence like any round that every shard holds, and can then only name the new layout too.
#pragma once

#include <string>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

inline bool IsFenced(const pb::LedgerState& state) { return state.resharding().fenced(); }

// The old servers keep their slots, so the map begins again.
void MoveSlotMap(const pb::Layout& layout, RoundId after, pb::SlotMap& slot_map);
// What the next layout has of the ledger of a Copy.
pb::LedgerState Resharded(pb::LedgerState state);

// Why shards with so much room cannot take the job's tables; empty if they can.
std::string ReshardError(const pb::LedgerState& state, uint64_t table_bytes,
                         uint64_t capacity_bytes);

}  // namespace paceline

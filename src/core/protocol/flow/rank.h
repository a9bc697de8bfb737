// The one order in which every replica gives out turns, so that steps finish one after another.
#pragma once

#include <tuple>

#include "core/protocol/wire/control.pb.h"
#include "core/protocol/wire/data.pb.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {

// Names a transfer: a slice's staging key, or a read's session and id.
using TransferId = std::pair<uint64_t, int64_t>;

// The lowest goes first. No two transfers have the same.
using TurnRank = std::tuple<bool, Clock, Version, uint64_t, int64_t>;

inline TurnRank RankOf(const pb::Priority& priority, TransferId id) {
  // Hashed, since a host's workers have neighbouring numbers and share one link.
  return {!priority.granted(), priority.clock(), priority.version(), Mix(id.first), id.second};
}

// Clients start at different shards, so that they do not all queue at the first.
inline uint32_t NthShard(Peer session, uint32_t shards, uint32_t n) {
  return (n + session % shards) % shards;
}

// The slowest workers go first, since they hold the gate. In async nobody does, and a worker that
// is far ahead would starve, so all of its clocks rank alike.
inline pb::Priority PriorityAt(const pb::LedgerView& view, Clock clock) {
  pb::Priority priority;
  priority.set_version(view.version());
  priority.set_clock(clock);
  for (const pb::ModeChange& mode : view.schedule()) {
    if (mode.from_clock() > clock) break;
    priority.set_clock(mode.bound() == kAsync ? mode.from_clock() : clock);
  }
  return priority;
}

}  // namespace paceline

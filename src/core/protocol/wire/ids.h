#pragma once

#include <cstdint>
#include <string_view>

#include "core/base/hash.h"

namespace paceline {

using Clock = int64_t;
using Version = uint64_t;
using MemberId = uint64_t;  // One incarnation of one worker.

constexpr int64_t kLockstep = 0;
constexpr int64_t kAsync = -1;

// A coordinator's generation, then its own counter. Orders rounds, directives and placements.
using Stamp = uint64_t;
using RoundId = Stamp;
constexpr int kCounterBits = 40;
constexpr Stamp FirstStampOf(uint64_t generation) { return generation << kCounterBits; }
constexpr uint64_t GenerationOf(Stamp stamp) { return stamp >> kCounterBits; }

// Who a message is from or for: a node by its name, or a client by its random session.
using Peer = uint64_t;
constexpr Peer kSessionBit = uint64_t{1} << 63;
inline Peer PeerOfNode(std::string_view name) { return HashOf(name) & ~kSessionBit; }
constexpr Peer PeerOfSession(uint64_t random) { return random | kSessionBit; }
constexpr bool IsSession(Peer peer) { return (peer & kSessionBit) != 0; }

}  // namespace paceline

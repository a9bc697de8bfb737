#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace paceline {

// What the transport has seen of the way to and from one peer. It tells a slow link, on which bytes
// still move, from a dead one. The counts start again with each connection.
struct Progress {
  // When bytes last arrived, those of a message that is still arriving included.
  std::optional<Time> heard;
  uint64_t received_bytes = 0;
  bool receiving = false;  // A message has arrived in part.

  // Sent, and not yet on the peer's machine. Unlike Backlog, it counts what the kernel holds.
  uint64_t undelivered_bytes = 0;
  // For how long none of those has been taken. It counts from when it was first asked about, so ask
  // at each tick. A paused peer's machine goes on taking bytes until its buffer is full.
  Duration stalled{};
  // A recent round trip, with the time in the network's queues. Zero if it is not known.
  Duration round_trip{};
};

}  // namespace paceline

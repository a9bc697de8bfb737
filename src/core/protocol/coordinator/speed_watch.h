#pragma once

#include <string>
#include <vector>

#include "core/protocol/coordinator/round_tracker.h"

namespace paceline {

// How much longer a server has been busy than others with the same work, lately.
class Lateness {
 public:
  // `usual` is for how much of `elapsed` the others were busy. An excess of `limit`, gathered over
  // two or more spells of work, makes it slow until it has made all of that up.
  void Add(Duration elapsed, bool busy, Duration usual, Duration limit);
  bool slow() const { return slow_; }

 private:
  Duration carried_{};
  Duration spell_{};
  bool slow_ = false;
};

// Finds the replicas that are several times slower than others. It compares like with like: a
// primary with the other shards' primaries, at getting a round to its backups, and a replica with
// its own peers, at applying it. So links or cores that are full everywhere blame nobody.
class SpeedWatch {
 public:
  SpeedWatch(const Host& host, const ReplicaRoster& roster, const Primaries& primaries,
             const RoundTracker& round);

  // Call it on each tick.
  void Review(Version committed);
  // A bit for each slot.
  uint32_t SlowSlots(uint32_t shard) const;
  // A sentence; empty if no replica is slow.
  std::string Describe() const;

 private:
  struct Slot {
    Lateness delivering;
    Lateness applying;
  };

  bool IsDelivering(uint32_t shard) const;
  uint64_t RoundBytes(uint32_t shard) const;

  const Host& host_;
  const ReplicaRoster& roster_;
  const Primaries& primaries_;
  const RoundTracker& round_;
  std::vector<std::vector<Slot>> shards_;
  Time reviewed_;
};

}  // namespace paceline

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/protocol/coordinator/round_tracker.h"

namespace paceline {

// By how much a server has lately been busy for more than three times as long as others with the
// same work.
class Lateness {
 public:
  void Busy(Duration time) { busy_ += time; }
  Duration busy() const { return busy_; }
  // Ends a span, for `usual` of which the others were busy. An excess of `limit` makes it slow,
  // until it has made all of that up.
  void Compare(Duration span, Duration usual, Duration limit);
  void Presume(Duration limit) {
    carried_ = limit;
    slow_ = true;
  }
  bool slow() const { return slow_; }

 private:
  Duration busy_{};  // Within the present span.
  Duration carried_{};
  Duration spell_{};  // Since it was last idle.
  bool slow_ = false;
};

// Finds the replicas that are several times slower than others. It compares like with like: a
// primary with the other shards' primaries, at taking pushes in and getting rounds out, and a
// replica with its own peers, at applying them. So an overload that all share blames nobody.
class SpeedWatch {
 public:
  SpeedWatch(const Host& host, const ReplicaRoster& roster, const Primaries& primaries,
             const RoundTracker& round);

  // Call it on each tick.
  void Review(Version committed);
  // At a primary that is short of memory small pushes take turns too, and come twice. So for a
  // while, times of intake cannot be compared.
  void OnMemoryShort() { memory_short_ = host_.Now(); }
  // A bit for each slot.
  uint32_t SlowSlots(uint32_t shard) const;
  // A sentence; empty if no replica is slow.
  std::string Describe() const;

 private:
  struct Slot {
    std::optional<Duration> reported_intake;
    Lateness intake;   // Timed by the replica, so a slow link of our own cannot blur it.
    Lateness leading;  // That, and getting rounds to the backups.
    Lateness applying;
  };

  void Sample(uint32_t shard, Version committed, Duration elapsed);
  void Compare(Duration span);
  void ComparePrimaries(Lateness Slot::*work, Duration span, Duration limit);
  void PresumeMachineSlow(const pb::Node& node, Duration limit);
  bool IsDelivering(uint32_t shard) const;

  const Host& host_;
  const ReplicaRoster& roster_;
  const Primaries& primaries_;
  const RoundTracker& round_;
  std::vector<std::vector<Slot>> shards_;
  Time sampled_;
  std::optional<Time> memory_short_;
  Duration span_{};  // Sampled since the last comparison.
};

}  // namespace paceline

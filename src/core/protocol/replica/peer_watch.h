#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/protocol/fading_peak.h"
#include "core/protocol/host.h"
#include "core/protocol/timing/replication.h"

namespace paceline {

// Exchanges pulses with a shard's other replicas, and so knows which of them can be heard, how full
// the links to them are, and whether their data is moving.
class PeerWatch {
 public:
  PeerWatch(Host& host, const std::vector<Peer>& peers) : host_(host), peers_(peers) {}

  // Sends `pulse` if one is due.
  void Tick(pb::Pulse pulse);
  void OnPulse(Peer from, const pb::Pulse& pulse);

  bool Hears(Peer peer) const;
  bool HearsAny() const;
  Duration round_trip() const { return round_trip_.at(host_.Now()); }
  // Whether data was on its way to or from a peer at the last tick.
  bool in_transit() const { return in_transit_; }
  // One deaf tick may only follow a stall of this process.
  bool stays_deaf() const { return deaf_ticks_ > 1; }
  // Its cause is gone, but stalled connections need a while to try again.
  void ExcuseDeafness() { excused_until_ = host_.Now() + timing::kReplicaSilence; }
  void Report(pb::ReplicaBeat& beat) const;

 private:
  struct Heard {
    std::optional<Time> pulsed;
    std::optional<Time> hearing;  // The last pulse of a sender that was not deaf.
    int64_t sent_nanos = 0;       // In the last pulse, by the sender's clock.
    uint64_t received_bytes = 0;
  };

  void Sample();

  Host& host_;
  const std::vector<Peer>& peers_;
  std::map<Peer, Heard> heard_;
  FadingPeak round_trip_{timing::kRoundTripHalfLife};
  Time pulsed_;
  uint64_t arrivals_ = 0;
  bool in_transit_ = false;
  uint64_t deaf_ticks_ = 0;
  std::optional<Time> excused_until_;
};

}  // namespace paceline

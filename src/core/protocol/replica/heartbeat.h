#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/protocol/host.h"

namespace paceline {

// Sends a replica's report to the active coordinator, and now and then to the standbys, so that one
// can take over or answer `status`. It reports only to those that it hears, and by the way that it
// hears them: otherwise a one-way cut would look like health.
class Heartbeat {
 public:
  // A hello has a payload if the replica `has_served` since a reshard.
  Heartbeat(Host& host, uint32_t shards, std::function<pb::ReplicaBeat()> report,
            std::function<bool()> has_served)
      : host_(host),
        shards_(shards),
        report_(std::move(report)),
        has_served_(std::move(has_served)) {}

  void Start(const std::vector<pb::Node>& coordinators);
  void Follow(Peer coordinator) { active_ = coordinator; }
  void OnGreeting(Peer from);
  // The coordinator's message has come by way of a peer.
  void OnRelayed(Peer coordinator, Peer via);
  void OnSlice() { slice_arrived_ = host_.Now(); }
  // Passes a peer's beat on.
  void Forward(const pb::Relay& relay);
  void Tick();
  void Beat();
  bool HearsActive() const { return Hears(active_); }

 private:
  struct Detour {
    Peer coordinator = 0;
    Peer via = 0;
    Time used;
  };

  bool Hears(Peer coordinator, Duration grace = 0s) const;
  void SayHello();
  void SendByDetour(const Message& direct);

  Host& host_;
  uint32_t shards_;
  std::function<pb::ReplicaBeat()> report_;
  std::function<bool()> has_served_;
  Peer active_ = 0;
  std::map<Peer, Time> greeted_;
  std::optional<Detour> detour_;
  uint64_t beats_ = 0;
  int ticks_since_wide_beat_ = 0;
  Time beaten_;
  std::optional<Time> slice_arrived_;
  Time said_hello_;
};

}  // namespace paceline

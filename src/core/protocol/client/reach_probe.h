#pragma once

#include <map>
#include <optional>

#include "core/protocol/client/job_view.h"
#include "core/protocol/host.h"

namespace paceline {

// A client's part of the picture of who reaches whom. Once a primary takes no pushes, each of its
// shard's replicas counts as unreached until it answers a ping. So the coordinator learns where
// the primary should go, and when it may return.
class ReachProbe {
 public:
  ReachProbe(Host& host, const JobView& job) : host_(host), job_(job) {}

  void OnLayout() { doubts_.clear(); }
  void OnReceipt(Peer from);
  // Pings what is due, and adds what has not answered to the beat, which names the silent shards.
  void Probe(pb::ClientBeat& beat);

 private:
  struct Doubt {
    uint32_t slots = 0;  // A bit for each.
    Peer silent_primary = 0;
    std::optional<Time> pinged;
  };

  void Ping(uint32_t shard, Doubt& doubt);

  Host& host_;
  const JobView& job_;
  std::map<uint32_t, Doubt> doubts_;  // By shard.
};

}  // namespace paceline

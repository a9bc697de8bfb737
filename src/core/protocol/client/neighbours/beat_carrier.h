#pragma once

#include <map>
#include <set>

#include "core/protocol/client/job_view.h"
#include "core/protocol/client/neighbours/aggregator_host.h"
#include "core/protocol/host.h"

namespace paceline {

// In a large fleet, takes the beats of a host's workers to the coordinator in one packet. It calls
// for them at its own times, and a worker that hears no call beats directly. It never repeats a
// beat, so it cannot keep a dead worker alive. See journal/one-release-a-host.md.
class BeatCarrier {
 public:
  BeatCarrier(Host& host, AggregatorHost& aggregator_host, const JobView& job)
      : host_(host), aggregator_host_(aggregator_host), job_(job) {}

  // The coordinator has sent this worker's view by way of this aggregator.
  void OnViewFor(Peer worker) { workers_.insert(worker); }
  void OnBeat(Peer from, pb::Envelope beat);
  void OnDisconnect(Peer peer);
  // `coordinator` is 0 unless the active one hears this session.
  void Tick(Peer coordinator);

 private:
  void Flush();

  Host& host_;
  AggregatorHost& aggregator_host_;
  const JobView& job_;
  std::set<Peer> workers_;
  Peer coordinator_ = 0;  // That the last call named.
  Time called_;
  std::map<Peer, pb::Envelope> beats_;
};

}  // namespace paceline

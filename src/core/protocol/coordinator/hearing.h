#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// The clock on which a client's silence is measured. It stands still while this process could not
// have heard one: while it is stalled or cut from the replicas, and then until clients have had the
// time to connect again. Such excuses can follow each other without end, so a second clock runs
// whenever a client could be heard.
class Hearing {
 public:
  Hearing(Host& host, const ReplicaRoster& replicas)
      : host_(host), replicas_(replicas), heard_until_(host.Now()) {}

  void Tick();
  // Nobody could be heard from that time until now.
  void ExcuseSince(Time since);
  void ExcuseFor(Duration time);
  // Whether all workers are silent, and the way to them is thought to have failed.
  void set_workers_cut_off(bool cut_off) { workers_cut_off_ = cut_off; }

  // By session, how much of attended() a worker had been silent for when this process's last
  // generation ended. An entry is void once any coordinator may have heard that worker.
  absl::flat_hash_map<Peer, Duration>& carried() { return carried_; }

  // The second clock.
  Duration attended() const { return attended_; }
  // All the time that has counted so far.
  Duration listened() const { return listened_; }
  // The last time at which the network was seen to work.
  Time heard_until() const { return heard_until_; }
  // It may lie ahead.
  Time excused_until() const { return excused_until_; }

 private:
  Host& host_;
  const ReplicaRoster& replicas_;
  Duration listened_{};
  Time heard_until_;
  Time excused_until_;
  Duration attended_{};
  Time deaf_until_;
  bool workers_cut_off_ = false;
  absl::flat_hash_map<Peer, Duration> carried_;
};

}  // namespace paceline

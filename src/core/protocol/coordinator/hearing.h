#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// The clock on which silences and waits are measured. It stands still while this process could not
// have heard a client: while it is stalled or cut from the replicas, and then until clients have
// had the time to connect again.
class Hearing {
 public:
  // A reading, or the time between two.
  struct Span {
    Duration listened{};
    Duration attended{};  // With the time that clients were given to connect again.

    Span operator+(Span other) const {
      return {listened + other.listened, attended + other.attended};
    }
    Span operator-(Span other) const {
      return {listened - other.listened, attended - other.attended};
    }
    // Excuses can follow each other without end, so only so much of one span is excused.
    Duration Counted(size_t live_workers) const;
  };

  Hearing(Host& host, const ReplicaRoster& replicas)
      : host_(host), replicas_(replicas), heard_until_(host.Now()) {}

  void Tick();
  // Nobody could be heard from that time until now.
  void ExcuseSince(Time since);
  void ExcuseFor(Duration time);
  // Whether all workers are silent, and the way to them is thought to have failed.
  void set_workers_cut_off(bool cut_off) { workers_cut_off_ = cut_off; }

  // By session, how much attended time a worker had been silent for when this process's last
  // generation ended. An entry is void once any coordinator may have heard that worker.
  absl::flat_hash_map<Peer, Duration>& carried() { return carried_; }

  Span now() const { return now_; }
  // The last time at which the network was seen to work.
  Time heard_until() const { return heard_until_; }
  // It may lie ahead.
  Time excused_until() const { return excused_until_; }

 private:
  Host& host_;
  const ReplicaRoster& replicas_;
  Span now_;
  Time heard_until_;
  Time excused_until_;
  Time deaf_until_;
  bool workers_cut_off_ = false;
  absl::flat_hash_map<Peer, Duration> carried_;
};

}  // namespace paceline

#pragma once

#include <string>
#include <vector>

#include "protocol/coordinator/client_roster.h"

namespace paceline {

// Works out whom the fleet is waiting for, and who of those should be declared dead.
class WorkerWatch {
 public:
  WorkerWatch(Host& host, const Ledger& ledger, ClientRoster& clients);

  // Marks or clears each live worker's death. While the servers are at fault, nobody counts as
  // stuck. Silence counts only up to `listened_until`.
  void Review(bool servers_at_fault, Time listened_until);
  // Silence before now counts against nobody, since this process was not listening.
  void Forgive() { forgiven_ = std::max(forgiven_, host_.Now()); }

  // The fleet's median step; 0 if unknown, or if there is no fleet to keep up with.
  float pace_seconds() const { return pace_seconds_; }
  // Such as "w3 at clock 5"; empty if nobody waits.
  const std::string& waiting_for() const { return waiting_for_; }
  // Shards whose primaries fail many workers, while most other shards do not.
  const std::vector<uint32_t>& silent_shards() const { return silent_shards_; }

  void set_placement_epoch(Stamp epoch) { placement_epoch_ = epoch; }

 private:
  struct Worker {
    const pb::WorkerRecord* record;
    Client* client;
    Clock clock;  // Its next, after its ready steps.
  };

  std::vector<Worker> Gather();
  void MeasurePace(const std::vector<Worker>& workers);
  void MeasureSharedDelay(const std::vector<Worker>& workers, Time listened_until);
  void GatherComplaints(const std::vector<Worker>& workers);
  std::vector<bool> FindWaitedOn(const std::vector<Worker>& workers) const;
  std::string Verdict(const Worker& worker, Time listened_until) const;

  Host& host_;
  const Ledger& ledger_;
  ClientRoster& clients_;
  Time forgiven_;
  Time reviewed_;
  Duration allowance_{};  // Silence that a delay of the whole fleet excuses.
  Stamp placement_epoch_ = 0;
  float pace_seconds_ = 0;
  std::string waiting_for_;
  std::vector<uint32_t> silent_shards_;
};

}  // namespace paceline

#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/companies.h"
#include "core/protocol/coordinator/complaints.h"
#include "core/protocol/coordinator/fleet_gauge.h"
#include "core/protocol/coordinator/usher.h"

namespace paceline {

// Whoever holds the others and makes no progress for long enough loses its clock. It is parked if
// it has no step open, and otherwise declared dead. One that is awaited to rejoin is judged alike.
class WorkerWatch {
 public:
  WorkerWatch(Host& host, const Ledger& ledger, ClientRoster& clients,
              const ReplicaRoster& replicas, const Primaries& primaries);

  // Writes each worker's verdict into the roster. While the servers are at fault, nobody counts as
  // stuck.
  void Review(bool servers_at_fault);

  float median_step_seconds() const { return fleet_.median_step_seconds(); }
  float pace_seconds() const { return fleet_.pace_seconds(); }
  // Such as "w3 at clock 5"; empty if nobody waits.
  const std::string& waiting_for() const { return waiting_for_; }
  const Complaints& complaints() const { return complaints_; }
  const Companies& companies() const { return companies_; }

  // Call it last: it may say better what this client waits for.
  void FillView(const Client& client, pb::View& view) const;
  void FillStatus(const pb::WorkerRecord& record, pb::Status::Worker& worker) const;

 private:
  struct Worker {
    const pb::WorkerRecord* record;
    Client* client;
    Clock clock;  // Its next, after those of its steps that could be sealed.

    const pb::WorkerBeat& beat() const { return client->beat.worker(); }
  };
  struct Verdict {
    std::string death;
    bool for_slowness = false;
    uint32_t retry = 0;
  };

  // What those who have pushed the lowest clock say of the workers that are paused before it.
  class Pushers {
   public:
    Pushers(const std::vector<Worker>& workers, Clock minimum);
    bool AllCloseAtStop() const { return all_close_at_stop_ && one_awaits_commit_; }
    bool GoOnWithout(const pb::WorkerBeat& paused) const;

   private:
    bool one_did_not_pause_ = false;
    bool all_are_stopped_ = true;
    bool all_close_at_stop_ = true;
    bool one_awaits_commit_ = false;
    std::map<std::string_view, uint64_t> lowest_numbers_;  // By barrier.
  };

  std::vector<Worker> Gather();
  std::string DescribeHang(const std::vector<Worker>& workers) const;
  std::vector<bool> FindWaitedOn(const std::vector<Worker>& workers) const;
  void RunTimers(const Worker& worker, bool waited_on, size_t awaited_transfers, Time since,
                 Duration attended);
  bool HasStalled(const Worker& worker, const Pushers& pushers) const;
  Verdict Judge(const Worker& worker, bool stalled) const;
  std::string JudgeSilence(const Client& client) const;
  double StuckSeconds() const;
  static uint32_t LostRetries(const Worker& worker);
  Duration Waited(const Client& client) const;
  void Sentence(Client& client, MemberId member, Verdict verdict);
  void KeepOut(bool fleet_is_working);
  std::string WhyKeptOut(const Client& client) const;

  Host& host_;
  const Ledger& ledger_;
  ClientRoster& clients_;
  const ReplicaRoster& replicas_;
  FleetGauge fleet_;
  Companies companies_;
  Usher usher_;
  Complaints complaints_;
  Time reviewed_;
  Duration attended_ = clients_.hearing().attended();  // At that time.
  bool servers_at_fault_ = false;
  bool pushers_close_at_stop_ = false;
  bool needs_recount_ = false;
  std::string waiting_for_;
};

}  // namespace paceline

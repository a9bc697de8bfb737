#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/companies.h"
#include "core/protocol/coordinator/complaints.h"
#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/fleet_gauge.h"
#include "core/protocol/coordinator/usher.h"

namespace paceline {

// Gathers the evidence on each worker, and has it judged. See verdict.h.
class WorkerWatch {
 public:
  WorkerWatch(Host& host, const Ledger& ledger, ClientRoster& clients,
              const ReplicaRoster& replicas, const Primaries& primaries);

  // Writes each worker's verdict into the roster. While the servers are at fault, nobody counts as
  // stuck.
  void Review(bool servers_at_fault);
  // Names each worker whose join has been turned down since the last call.
  void NoteKeptOut(EventLog& event_log);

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
                 Hearing::Span passed);
  WorkerEvidence EvidenceOn(const Worker& worker, const Pushers& pushers) const;
  Duration StuckAfter() const;
  void Sentence(Client& client, const WorkerEvidence& evidence);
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
  Hearing::Span reviewed_at_ = clients_.hearing().now();
  Duration round_trip_{};
  bool servers_at_fault_ = false;
  bool pushers_close_at_stop_ = false;
  bool newcomer_waits_ = false;
  bool needs_recount_ = false;
  std::string waiting_for_;
};

}  // namespace paceline

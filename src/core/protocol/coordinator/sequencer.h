#pragma once

#include <optional>
#include <string>

#include "core/protocol/coordinator/announcer.h"
#include "core/protocol/coordinator/bound_tuner.h"
#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/exposure.h"
#include "core/protocol/coordinator/freshness_gauge.h"
#include "core/protocol/coordinator/inquirer.h"
#include "core/protocol/coordinator/lost_machines.h"
#include "core/protocol/coordinator/manifest_trial.h"
#include "core/protocol/coordinator/outsiders.h"
#include "core/protocol/coordinator/quorum.h"
#include "core/protocol/coordinator/release_watch.h"
#include "core/protocol/coordinator/resharder.h"
#include "core/protocol/coordinator/round_savings.h"
#include "core/protocol/coordinator/seat_planner.h"
#include "core/protocol/coordinator/shard_director.h"
#include "core/protocol/coordinator/slot_planner.h"
#include "core/protocol/coordinator/worker_watch.h"

namespace paceline {

// The active coordinator, once it has recovered: it turns what clients ask for into rounds, and
// acknowledges them. A round goes sealed, prepared, committed, applied.
class Sequencer {
 public:
  Sequencer(const CoordinatorConfig& config, CoordinatorHost& host, const ReplicaRoster& roster,
            Hearing& hearing, MachineHealth& health, RecordKeeper& keeper,
            const Inheritance& inheritance);
  Sequencer(const Sequencer&) = delete;
  Sequencer& operator=(const Sequencer&) = delete;

  void OnClientBeat(Sender from, pb::Envelope envelope, Peer via = 0);
  // Whether that client has beaten here itself, and has not hung up since.
  bool IsConnected(Peer client) const;
  void OnReplicaBeat(ReplicaRoster::Position at);
  void OnFilled(Peer from, const pb::Filled& filled);
  void OnSeenSending(Peer peer) { clients_.OnSeenSending(peer); }
  void OnStandbyBeat(Peer from) { exposure_.OnStandbyBeat(from); }
  void OnRecordChanged();
  void OnSlotsChanged() { director_.OnSlotsChanged(); }
  std::string OnMove(const pb::MoveRequest& request);
  pb::Prospect OnGoOn(const pb::GoOn& consent);
  void OnDisconnect(Peer peer);
  void Tick();

  // Whether the inherited round seems lost, so that a new generation should choose again.
  bool Stranded() const;
  bool HasIssued(Stamp stamp) const { return director_.HasIssued(stamp); }
  size_t live_workers() const { return tip_.live().size(); }
  void FillStatus(const pb::StatusRequest& request, pb::Status& status) const;

 private:
  void Advance();
  void FollowSealedRound();
  void Commit(const pb::Manifest& manifest);
  Version Unapplied() const;
  void SealIfDue();
  void CloseWaveIfDue();
  void Seal(bool with_steps);
  void Complete(pb::Manifest& manifest);
  // False if the round cannot be saved.
  bool Mend(pb::Manifest& manifest, const ManifestTrial::Failure& failure);
  void SendInstalmentIfDue();
  void ReviewShards();
  void ReviewSpares();
  void ReviewWorkers();
  void ReviewMemory();
  bool HasFault() const;
  // Whether a round is in flight, and `limit` has passed since that time.
  bool RoundOutlasts(Time since, Duration limit) const;
  bool IsRetrying() const;
  bool RoundsAreStuck() const;
  std::string WaitingFor() const;

  const CoordinatorConfig& config_;
  CoordinatorHost& host_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  const uint64_t unproved_era_;

  Ledger tip_;  // What the next round builds on.
  ManifestTrial trial_;
  std::string trial_error_;  // While no round passes its trial.
  Time no_trial_before_;
  bool has_committed_ = false;
  std::optional<pb::Manifest> sealed_;
  bool swapping_ = false;
  bool handing_over_ = false;  // To the next layout. It does nothing more.
  RoundId last_round_with_steps_ = 0;

  EventLog event_log_;
  CapacityWatch capacity_;
  ShardDirector director_;
  RoundSavings savings_;
  SlotPlanner planner_;
  ReleaseWatch releases_;
  Exposure exposure_{config_, host_, roster_, keeper_};
  SeatPlanner seats_{config_, keeper_, exposure_, event_log_};
  LostMachines lost_machines_{config_, host_, roster_, exposure_, keeper_, event_log_};
  Outsiders outsiders_{host_, roster_, keeper_, director_, event_log_};
  ClientRoster clients_;
  WorkerWatch watch_;
  Inquirer inquirer_;
  Quorum quorum_;
  BoundTuner tuner_{tip_, clients_};
  Resharder resharder_{host_, roster_, tip_};
  FreshnessGauge freshness_;
  absl::flat_hash_map<TableId, double> last_rates_;  // With the steps' schedules.
  Announcer announcer_;

  std::optional<Time> ready_since_;
  Time sealed_at_;
  Duration last_round_{};             // From the seal to the commit, of the last with steps.
  Time first_sealed_at_;              // Of the rounds that have taken each other's place.
  std::optional<Time> abandoned_at_;  // The last of those, unless one has committed since.
  Time steps_committed_at_;
  Time unavailable_at_;
  Time instalment_at_;
  Time next_review_;
  bool leases_need_round_ = false;
  Stamp announced_epoch_ = 0;
};

}  // namespace paceline

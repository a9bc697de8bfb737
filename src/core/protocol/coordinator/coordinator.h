#pragma once

#include <optional>

#include "core/protocol/coordinator/coordinator_host.h"
#include "core/protocol/coordinator/lag_watch.h"
#include "core/protocol/coordinator/leaders.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/recovery.h"
#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/coordinator/sequencer.h"
#include "core/protocol/coordinator/stray_workers.h"

namespace paceline {

// One coordinator, which stands by, recovers once it holds the commit record, and then sequences.
class Coordinator {
 public:
  static constexpr Duration kTick = timing::kCoordinatorTick;

  Coordinator(CoordinatorConfig config, CoordinatorHost& host);
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  void OnMessage(Sender from, Message message);
  // A connection broke or was refused. A hint that saves waiting for a timeout.
  void OnDisconnect(Peer peer);
  void Tick();
  // Call just before a planned stop. If it is active, a standby takes over at once.
  void SayFarewell();
  // The operator repeats it until the job commits and waits for nothing. A standby returns none.
  std::optional<pb::Prospect> OnGoOn(const pb::GoOn& consent);

  pb::Status Status(const pb::StatusRequest& request) const;

 private:
  void OnClientBeat(Sender from, Message message);
  void OnBeatsOfHost(pb::Bundle bundle);
  void OnReplicaBeat(Peer from, pb::ReplicaBeat beat);
  void OnRelay(Peer from, Message message);
  void OnHelloOfLaterLayout(const pb::Node& server, bool has_served);
  void OnNodeMessage(Peer from, Message& message);
  void OnStatusRequest(Sender from, const pb::StatusRequest& request);
  void OnRecordChanged();
  void Resign(uint64_t generation_seen);
  void FollowGeneration();
  void FollowLayout(const pb::Layout& recorded);

  CoordinatorConfig config_;  // With the servers of the latest layout that it has known.
  CoordinatorHost& host_;
  ReplicaRoster roster_;
  Hearing hearing_{host_, roster_};
  RecordKeeper keeper_;
  MachineHealth health_{config_, host_, roster_};
  Leaders leaders_{config_, host_, roster_, keeper_, health_};
  uint64_t generation_ = 0;
  EtcdSeats seats_;
  std::optional<Recovery> recovery_;
  std::optional<Sequencer> sequencer_;
  StrayWorkers strays_;
  LagWatch lag_;
  Time ticked_;
};

}  // namespace paceline

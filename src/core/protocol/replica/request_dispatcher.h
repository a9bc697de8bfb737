#pragma once

#include <functional>
#include <vector>

#include "core/protocol/flow/push_turns.h"
#include "core/protocol/flow/read_turns.h"
#include "core/protocol/replica/served_shard.h"
#include "core/protocol/replica/staging_area.h"

namespace paceline {

// Holds a client's slice or read until the replica is new enough for it, and then passes it on.
class RequestDispatcher {
 public:
  RequestDispatcher(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
                    const pb::Directive& directive, StagingArea& staging_area, ServedShard& served,
                    MemoryAccount& memory, std::function<bool()> caught_up);

  // Takes a Stage or a ReadRequest.
  void OnRequest(Sender from, Message message);
  // Call when the ledger or the served tables have moved on.
  void RetryParked();
  void Tick();
  bool ShedPushes() { return pushes_.Shed(); }
  void GiveUpPieces() {
    reads_.pieces().GiveUp();
    observers_reads_.pieces().GiveUp();
  }
  void AddMeters(Meters& meters) const {
    AddMeter(pb::Meter::TAKE_IN, pushes_.TotalEffort(), meters);
    AddMeter(pb::Meter::ANSWER, reads_.TotalEffort(), meters);
  }
  // Deltas come first, since they free memory and open the gate.
  void YieldToDeltas(bool in_transit) {
    pushes_.set_yielding(in_transit);
    reads_.set_yielding(in_transit);
    observers_reads_.set_yielding(in_transit);
  }

 private:
  struct Request {
    Sender from;
    Message message;
    Time since;
  };

  // Each is false if the client has seen a newer version, so that the request must wait.
  bool TryStage(Sender from, Message& message);
  bool TryRead(Sender from, Message& message);
  void Try(Request request);
  void LimitStandstills();
  bool HasWorkerBesides(Peer session) const;

  Host& host_;
  const Ledger& ledger_;
  const pb::Directive& directive_;
  ServedShard& served_;
  std::function<bool()> caught_up_;
  PushTurns pushes_;
  ReadTurns reads_;
  ReadTurns observers_reads_;  // Of several pieces. No worker's read waits behind them.
  size_t piece_bytes_;
  std::vector<Request> parked_;
  Time ticked_;
};

}  // namespace paceline

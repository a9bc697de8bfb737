#pragma once

#include <functional>

#include "core/protocol/flow/piecewise_answer.h"
#include "core/protocol/flow/query_gate.h"
#include "core/protocol/flow/turn_queue.h"
#include "core/protocol/replica/replica_host.h"

namespace paceline {

// Lets a replica send only a few large answers at a time. A reader says when it has its answer.
class ReadTurns {
 public:
  ReadTurns(const ReplicaConfig& config, Host& host, ServedShard& served, MemoryAccount& memory,
            std::function<bool()> caught_up);

  // The served tables must be as new as any that the reader has seen.
  void OnRequest(Peer from, Message message);
  void OnEnd(Peer from, const pb::ReadRequest& request);
  void Tick();
  Effort TotalEffort() const { return turns_.TotalEffort(); }
  bool has_waiting() const { return !turns_.waiting().empty(); }
  PiecewiseAnswer& pieces() { return pieces_; }
  // Only one of the two may hold the tables still.
  void ShareTablesWith(ReadTurns& other) {
    other_ = &other;
    other.other_ = this;
  }
  void set_yielding(bool yielding) { turns_.set_yielding(yielding); }

 private:
  void GrantTurns();
  void Serve(TurnQueue::Turn& turn, bool fits);
  bool IsWanted(TransferId id, bool sends);

  uint32_t shard_;
  Host& host_;
  ServedShard& served_;
  MemoryAccount& memory_;
  std::function<bool()> caught_up_;
  TurnQueue turns_;
  QueryGate queries_;
  PiecewiseAnswer pieces_;
  const ReadTurns* other_ = this;
  size_t unmade_bytes_ = 0;  // Of whole answers that have their turn.
  Time noticed_;
};

}  // namespace paceline

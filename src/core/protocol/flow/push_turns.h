#pragma once

#include "core/protocol/flow/row_reservations.h"
#include "core/protocol/flow/turn_queue.h"
#include "core/protocol/replica/memory_account.h"
#include "core/protocol/replica/staging_area.h"

namespace paceline {

// Decides when a primary takes each slice: when the link has room for it, its memory has, its
// round has, and its tables have for the new rows. Small slices come unasked, and queue only if
// memory is short.
// Part of the memory is kept for steps with a grant: see coordinator/memory_grants.h.
class PushTurns {
 public:
  PushTurns(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
            const pb::Directive& directive, StagingArea& staging_area, ServedShard& served,
            MemoryAccount& memory);

  // Call it as soon as a slice is here, even if OnStage must wait.
  void OnArrival(const pb::Stage& stage);
  // The ledger must be at least as new as the sender's.
  void OnStage(Sender from, Message message);
  void OnRelease(Peer from, const pb::Stage& stage);
  // Answers, and ends any turn.
  void Conclude(Peer from, const pb::Stage& stage, pb::Receipt::Result result,
                const std::string& error = "", TableId crowded_table = 0);
  // Call when the ledger or the served tables have moved on.
  void OnProgress();
  void Tick();
  bool Shed() { return turns_.Shed(); }
  Effort TotalEffort() const { return turns_.TotalEffort(); }
  void set_yielding(bool yielding) { turns_.set_yielding(yielding); }

 private:
  using Turn = TurnQueue::Turn;

  void Answer(Peer to, const pb::Stage& stage, pb::Receipt::Result result,
              const std::string& error = "", TableId crowded_table = 0);
  bool HasRoomToHold(const pb::Stage& stage) const;
  bool HasRoomToAssign(const pb::Stage& stage) const;
  RoundCost Room();
  bool HasRoomInRound(const RoundCost& cost, bool granted);
  bool AwaitsCommit();
  void RefuseRound(Peer from, const pb::Stage& stage, const RoundCost& cost, bool is_alone);
  void OnAsk(Peer from, Message ask);
  void OnSlice(Sender from, Message message);
  void JoinClock(Peer from, const Message& message);
  void Take(Peer from, const Message& message, RowReservations::Verdict verdict);
  std::string DescribeRefusal(TableId crowded_table) const;
  uint64_t LimitFor(const pb::Stage& stage) const;
  size_t HeldBytes() const;
  size_t KeptBytes() const;
  size_t KeptBytesFor(const pb::Stage& stage);
  bool HasMemoryFor(size_t bytes, bool granted);
  bool KeepsWaiting(const Turn& turn, bool fits_round);
  void GrantTurns();

  uint32_t shard_;
  size_t staging_bytes_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  const pb::Directive& directive_;
  StagingArea& staging_area_;
  ServedShard& served_;
  MemoryAccount& memory_;
  TurnQueue turns_;
  RowReservations rows_;
  bool lacks_memory_ = false;  // For the first waiter.
  StagingKey last_arrival_;    // It has a turn until it is staged.
  size_t largest_slice_ = 0;
  std::optional<Time> round_full_since_;    // For the first waiter, though it has a grant.
  std::optional<Version> catalog_version_;  // Of the next.
  uint64_t dense_round_bytes_ = 0;
};

}  // namespace paceline

#pragma once

#include <optional>

#include "core/protocol/flow/row_reservations.h"
#include "core/protocol/flow/turn_queue.h"
#include "core/protocol/replica/staging_area.h"

namespace paceline {

// Decides when a primary takes each slice: when the link has room for it, its memory has, and its
// tables have for the new rows. Small slices come unasked, and queue only if memory is short.
class PushTurns {
 public:
  PushTurns(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
            const pb::Directive& directive, StagingArea& staging_area, ServedShard& served);

  // Call it as soon as a slice is here, even if OnStage must wait.
  void OnArrival(const pb::Stage& stage);
  // The ledger must be at least as new as the sender's.
  void OnStage(Sender from, Message message);
  void OnRelease(Peer from, const pb::Stage& stage);
  // Answers, and ends any turn.
  void Conclude(Peer from, const pb::Stage& stage, pb::Receipt::Result result,
                const std::string& error = "", bool crowded_out = false);
  // Call when the ledger or the served tables have moved on.
  void OnProgress();
  void Tick();
  void set_yielding(bool yielding) { turns_.set_yielding(yielding); }

 private:
  using Turn = TurnQueue::Turn;
  // The first waiter does not fit in memory.
  struct Shortage {
    Time since;  // It starts again whenever bytes come or go.
    Time recalled_at;
    size_t held_bytes = 0;
    size_t recalls = 0;
  };

  void OnAsk(Peer from, Message ask);
  void OnSlice(Sender from, Message message);
  uint64_t LimitFor(const pb::Stage& stage) const;
  size_t HeldBytes() const;
  bool HasMemoryFor(size_t bytes) const;
  void GrantTurns();
  void RelieveShortage(const Turn& waiter);

  uint32_t shard_;
  size_t staging_bytes_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  const pb::Directive& directive_;
  StagingArea& staging_area_;
  ServedShard& served_;
  TurnQueue turns_;
  RowReservations rows_;
  std::optional<Shortage> shortage_;
  size_t largest_slice_ = 0;
};

}  // namespace paceline

#pragma once

#include <map>
#include <vector>

#include "core/protocol/flow/flow_window.h"
#include "core/protocol/flow/rank.h"
#include "core/protocol/flow/round_cost.h"
#include "core/protocol/host.h"
#include "core/protocol/meter.h"

namespace paceline {

// Turns that a replica always has open in each direction. A host's replicas share its link, and
// about one in three is a primary.
inline size_t FewestTurns(size_t servers_on_host) {
  constexpr size_t kOnHost = 12;
  return std::clamp<size_t>(kOnHost / std::max<size_t>(servers_on_host, 1), 2, 4);
}

// A replica's large transfers in one direction. A few at a time have a turn, in order of rank.
class TurnQueue {
 public:
  enum class Direction : uint8_t { kIn, kOut };
  struct Turn {
    enum class State : uint8_t {
      kWaiting,
      kGranted,
      kLapsed,   // It may go on, but its peer is too slow to keep others waiting.
      kArrived,  // It needs the link no more, and still holds its memory.
    };

    TransferId id;
    TurnRank rank;
    Peer peer = 0;
    size_t bytes = 0;
    Message request;
    bool timed = true;  // It counts for TotalEffort.
    RoundCost cost;

    State state = State::kWaiting;
    Time moved;  // The last sign that the peer still wants it.
    Time granted;
    size_t crowd = 0;
    size_t overtaken_by = 0;  // Bytes that were granted later and finished sooner.
  };

  TurnQueue(Host& host, Direction direction, size_t fewest_turns)
      : host_(host), direction_(direction), window_(fewest_turns) {}

  Turn* Find(TransferId id);
  // Replaces any turn with the same id.
  Turn& Add(Turn turn);
  // The first waiter, if the link has room for it.
  Turn* Next();
  void Grant(Turn& turn);
  // Its bytes have crossed the link. It stays until it is dropped.
  void Finish(Turn& turn);
  void Drop(TransferId id);
  // Call it on each tick. It takes turns away from peers whose bytes have stopped.
  void Review();
  // For when nothing else gets through. If the link has narrowed under a crowd of turns, this hangs
  // up on them, and starts again with a few. False if there is no crowd.
  bool Shed();

  // While a delta shares the link, one turn is enough to keep it full.
  void set_yielding(bool yielding) { yielding_ = yielding; }

  const std::map<TurnRank, Turn*>& waiting() const { return waiting_; }
  InFlight granted() const { return granted_; }
  // For how long any timed turn has been granted, and the bytes of them all.
  Effort TotalEffort() const {
    return {busy_ + (timed_holders_ == 0 ? 0s : host_.Now() - busy_since_), timed_bytes_};
  }
  // Of every turn that is past waiting.
  size_t reserved_bytes() const { return reserved_bytes_; }
  const RoundCost& reserved_cost() const { return reserved_cost_; }

 private:
  void Vacate(Turn& turn, Turn::State next);
  // False once the turn has expired.
  bool Watch(Turn& turn);

  Host& host_;
  Direction direction_;
  FlowWindow window_;
  std::map<TransferId, Turn> turns_;
  std::map<TurnRank, Turn*> waiting_;
  std::vector<Turn*> holders_;  // The granted ones, in the order of their grants.
  InFlight granted_;
  size_t timed_holders_ = 0;
  uint64_t timed_bytes_ = 0;
  Duration busy_{};
  Time busy_since_;
  size_t reserved_bytes_ = 0;
  RoundCost reserved_cost_;
  bool yielding_ = false;
};

}  // namespace paceline

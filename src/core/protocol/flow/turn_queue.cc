#include "core/protocol/flow/turn_queue.h"

#include <vector>

namespace paceline {
namespace {

// A turn lapses once later ones have moved this many times its bytes.
constexpr size_t kSlowFactor = 8;

using State = TurnQueue::Turn::State;

}  // namespace

TurnQueue::Turn* TurnQueue::Find(TransferId id) {
  const auto found = turns_.find(id);
  return found == turns_.end() ? nullptr : &found->second;
}

TurnQueue::Turn& TurnQueue::Add(Turn turn) {
  const TransferId id = turn.id;
  Drop(id);
  Turn& added = turns_[id] = std::move(turn);
  added.moved = host_.Now();
  waiting_[added.rank] = &added;
  return added;
}

TurnQueue::Turn* TurnQueue::Next() {
  if (waiting_.empty()) return nullptr;
  Turn* first = waiting_.begin()->second;
  if (yielding_ && granted_.transfers > 0 && !window_.HasBytesFor(granted_, first->bytes)) {
    return nullptr;
  }
  return window_.Admits(granted_, first->bytes) ? first : nullptr;
}

void TurnQueue::Grant(Turn& turn) {
  waiting_.erase(turn.rank);
  if (turn.timed && timed_holders_++ == 0) busy_since_ = host_.Now();
  if (turn.timed) timed_bytes_ += turn.bytes;
  holders_.push_back(&turn);
  granted_.Add(turn.bytes);
  reserved_bytes_ += turn.bytes;
  reserved_cost_ += turn.cost;
  turn.state = State::kGranted;
  turn.moved = turn.granted = host_.Now();
  turn.crowd = granted_.bytes;
}

void TurnQueue::Finish(Turn& turn) {
  if (turn.state == State::kGranted) {
    window_.OnFinished(std::max(turn.crowd, granted_.bytes), host_.Now() - turn.granted);
    const std::vector<Turn*> earlier(holders_.begin(), std::ranges::find(holders_, &turn));
    for (Turn* slower : earlier) {
      slower->overtaken_by += turn.bytes;
      if (slower->overtaken_by >= kSlowFactor * slower->bytes) Vacate(*slower, State::kLapsed);
    }
  }
  Vacate(turn, State::kArrived);
}

void TurnQueue::Vacate(Turn& turn, State next) {
  if (std::exchange(turn.state, next) != State::kGranted) return;
  std::erase(holders_, &turn);
  if (turn.timed && --timed_holders_ == 0) busy_ += host_.Now() - busy_since_;
  --granted_.transfers;
  granted_.bytes -= turn.bytes;
}

void TurnQueue::Drop(TransferId id) {
  Turn* turn = Find(id);
  if (turn == nullptr) return;
  if (turn->state == State::kWaiting) {
    waiting_.erase(turn->rank);
  } else {
    Vacate(*turn, State::kArrived);
    reserved_bytes_ -= turn->bytes;
    reserved_cost_ -= turn->cost;
  }
  turns_.erase(id);
}

void TurnQueue::Review() {
  std::vector<TransferId> expired;
  for (auto& [id, turn] : turns_) {
    if (!Watch(turn)) expired.push_back(id);
  }
  for (const TransferId& id : expired) Drop(id);
}

bool TurnQueue::Shed() {
  std::vector<TransferId> crowd;
  for (const auto& [id, turn] : turns_) {
    if (turn.state == State::kGranted || turn.state == State::kLapsed) crowd.push_back(id);
  }
  if (crowd.size() <= 2 * window_.fewest()) return false;
  for (const TransferId& id : crowd) {
    host_.Disconnect(turns_.at(id).peer);
    Drop(id);
  }
  window_ = FlowWindow(window_.fewest());
  return true;
}

bool TurnQueue::Watch(Turn& turn) {
  const Time now = host_.Now();
  if (now - turn.moved < timing::kWatchAfter) return true;
  // A sender that waits keeps asking. A reader that waits is silent.
  if (turn.state == State::kWaiting && direction_ == Direction::kOut) return true;
  bool under_way = false;
  if (turn.state == State::kGranted || turn.state == State::kLapsed) {
    const Progress progress = host_.ProgressWith(turn.peer);
    const bool inbound = direction_ == Direction::kIn;
    under_way = inbound ? progress.receiving : progress.undelivered_bytes > 0;
    const Time moved = inbound ? progress.heard.value_or(turn.moved) : now - progress.stalled;
    if (under_way) turn.moved = std::max(turn.moved, moved);
    if (now - turn.moved >= timing::kTurnLapse) Vacate(turn, State::kLapsed);
  }
  if (now - turn.moved < timing::kTurnExpiry) return true;
  // The connection holds the part that has arrived, or the part that has not left.
  if (under_way) host_.Disconnect(turn.peer);
  return false;
}

}  // namespace paceline

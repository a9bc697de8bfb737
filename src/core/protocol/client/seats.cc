#include "core/protocol/client/seats.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "core/protocol/ledger/meetings.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

bool IsCalledBack(const pb::Seat& seat) {
  return seat.stage() == pb::Seat::CALLED && seat.takes_clock();
}

}  // namespace

void Seats::Take(pb::Seat seat, uint64_t pushed) {
  const std::string barrier = seat.barrier();
  if (seat.number() == 0) crowded_out_.erase(barrier);
  if (crowded_out_.contains(barrier)) {
    throw InvalidArgument(fmt::format(
        "a worker belongs to {} barriers at most, and has named that many since '{}'. Use fewer "
        "names, with rising numbers",
        kMostScriptSeats, barrier));
  }
  if (std::erase(named_, barrier) == 0) MakeRoomFor(barrier, pushed);
  named_.push_back(barrier);
  for (Move& last : std::views::reverse(moves_)) {
    if (last.seat.barrier() != barrier) continue;
    if (last.leaves || last.seat.number() != seat.number())
      return moves_.push_back({pushed, std::move(seat)});
    last.seat = std::move(seat);
    return;
  }
  const pb::Seat* taken = FindSeat(own_, barrier);
  if (taken != nullptr && taken->number() == seat.number()) return Make({0, std::move(seat)});
  moves_.push_back({pushed, std::move(seat)});
}

// A script may give each epoch's barrier a name of its own, and never leave one.
void Seats::MakeRoomFor(const std::string& barrier, uint64_t pushed) {
  const auto of_adapter = std::ranges::count_if(named_, IsOfAdapter);
  if (IsOfAdapter(barrier)) {
    if (of_adapter < kMostSeats - kMostScriptSeats) return;
    throw InvalidArgument(fmt::format("names that begin with '{}' are reserved", kAdapterPrefix));
  }
  if (std::ssize(named_) - of_adapter < kMostScriptSeats) return;
  const std::string oldest = *std::ranges::find_if_not(named_, IsOfAdapter);
  Leave(oldest, pushed);
  crowded_out_.insert(oldest);
}

void Seats::Leave(std::string_view barrier, uint64_t pushed) {
  if (std::erase(named_, barrier) == 0) return;
  moves_.push_back({.after = pushed, .leaves = true});
  moves_.back().seat.set_barrier(std::string(barrier));
}

void Seats::LeaveAll(bool of_adapter_too, uint64_t pushed) {
  for (const std::string& barrier : std::deque(named_)) {
    if (of_adapter_too || !IsOfAdapter(barrier)) Leave(barrier, pushed);
  }
  crowded_out_.clear();
}

void Seats::StopStaying(std::string_view barrier) {
  for (Move& move : moves_) {
    if (move.seat.barrier() == barrier) move.seat.clear_stays();
  }
  for (pb::Seat& seat : *own_.mutable_seats()) {
    if (seat.barrier() != barrier || !IsStaying(seat)) continue;
    seat.clear_stays();
    NoteChange();
  }
}

void Seats::Advance(uint64_t settled) {
  for (; !moves_.empty() && moves_.front().after <= settled; moves_.pop_front()) {
    Make(std::move(moves_.front()));
  }
}

bool Seats::IsHeldBack() const {
  return std::ranges::any_of(moves_, [](const Move& move) { return move.seat.waits(); });
}

void Seats::Make(Move move) {
  auto& seats = *own_.mutable_seats();
  pb::Seat& seat = move.seat;
  const auto taken = std::ranges::find(seats, seat.barrier(), &pb::Seat::barrier);
  if (move.leaves) {
    seats.erase(taken);
    return NoteChange();
  }
  // An answer to an earlier wait says nothing of where the worker is now, so it is called anew.
  const bool stands =
      taken != seats.end() && taken->number() == seat.number() && taken->waits() == seat.waits();
  seat.set_turn(stands ? taken->turn() : own_.sequence() + 1);
  seat.set_stage(stands ? taken->stage() : pb::Seat::SHUT);
  seat.set_ready_as(stands ? taken->ready_as() : 0);
  if (stands && seat.SerializeAsString() == taken->SerializeAsString()) return;
  (taken == seats.end() ? *seats.Add() : *taken) = std::move(seat);
  NoteChange();
}

void Seats::Follow(const pb::Attendance& recorded) {
  for (pb::Seat& seat : *own_.mutable_seats()) {
    if (!seat.waits() || seat.stage() == pb::Seat::OPEN) continue;
    const pb::Seat* its = FindSeat(recorded, seat.barrier());
    if (its != nullptr && its->turn() == seat.turn()) seat.set_stage(its->stage());
  }
}

bool Seats::IsCalled() const { return std::ranges::any_of(own_.seats(), IsCalledBack); }

void Seats::Answer(MemberId member) {
  for (pb::Seat& seat : *own_.mutable_seats()) {
    if (!IsCalledBack(seat) || seat.ready_as() == member) continue;
    seat.set_ready_as(member);
    NoteChange();
  }
}

pb::Seat::Stage Seats::StageAt(std::string_view barrier) const {
  const auto is_of_it = [&](const Move& move) { return move.seat.barrier() == barrier; };
  const pb::Seat* seat = FindSeat(own_, barrier);
  return seat == nullptr || std::ranges::any_of(moves_, is_of_it) ? pb::Seat::SHUT : seat->stage();
}

}  // namespace paceline

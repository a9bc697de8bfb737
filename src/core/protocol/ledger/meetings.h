// Barriers. A worker's record has a seat at each barrier that its process has named. A seat that
// waits opens in the first round after which every seat of that barrier has come as far, and stays
// open until its own worker moves it. See journal/meetings.md.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// A script's, and a few for the PyTorch adapter.
constexpr int kMostScriptSeats = 64;
constexpr int kMostSeats = kMostScriptSeats + 8;

// The names of the PyTorch adapter's barriers begin with this.
constexpr std::string_view kAdapterPrefix = "paceline.";

inline bool IsOfAdapter(std::string_view barrier) { return barrier.starts_with(kAdapterPrefix); }

inline bool IsWaiting(const pb::Seat& seat) {
  return seat.waits() && seat.stage() != pb::Seat::OPEN;
}

inline bool IsStaying(const pb::Seat& seat) {
  return seat.stays() && seat.stage() == pb::Seat::SHUT;
}

const pb::Seat* FindSeat(const pb::Attendance& attendance, std::string_view barrier);
bool HasSeatThatIs(pb::Seat::Stage stage, const pb::Attendance& attendance);
// Whether some barrier may wait for it.
bool IsSeated(const pb::WorkerRecord& worker);
// From now on its barriers treat it as declared dead, whatever has ended its membership.
void GiveUp(pb::WorkerRecord& worker);
void NoteEviction(pb::WorkerRecord& worker);
bool WasDeclaredDead(const pb::WorkerRecord& worker);

// `worker` is one of the state's.
void MoveSeats(pb::LedgerState& state, pb::WorkerRecord& worker, pb::Attendance moved);
// Call at the end of each round.
void OpenSeats(pb::LedgerState& state, bool in_lockstep);

// Such as "w3 to reach barrier 2 of 'epochs'"; empty if nobody waits at one.
std::string DescribeMeetings(const pb::LedgerState& state);
// Why that worker would stay at a barrier for ever; empty unless it and another await each other.
// A seat outlasts its process for a while, so the caller says whose seats are sure to be current.
std::string DescribeStandoff(const pb::LedgerState& state, const pb::WorkerRecord& worker,
                             const std::function<bool(const pb::WorkerRecord&)>& is_current);

}  // namespace paceline

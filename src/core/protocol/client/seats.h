#pragma once

#include <deque>
#include <set>
#include <string>
#include <string_view>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// The seats that a worker asks for, and what the ledger has made of them. See ledger/meetings.h.
//
// A move takes effect once the steps that were pushed before it are settled. `pushed` and `settled`
// count the worker's steps.
class Seats {
 public:
  // Asking again for the same number only changes the seat's terms.
  void Take(pb::Seat seat, uint64_t pushed);
  void Leave(std::string_view barrier, uint64_t pushed);
  void LeaveAll(bool of_adapter_too, uint64_t pushed);
  // The worker no longer blocks at that barrier, though its seat may yet open.
  void StopStaying(std::string_view barrier);
  void Advance(uint64_t settled);
  // Whether it wants to wait at a barrier to which it has yet to move.
  bool IsHeldBack() const;

  // Takes the seats' stages from the worker's record.
  void Follow(const pb::Attendance& recorded);
  // Whether some barrier opens once this worker is live, and has answered.
  bool IsCalled() const;
  void Answer(MemberId member);

  pb::Seat::Stage StageAt(std::string_view barrier) const;
  const pb::Attendance& attendance() const { return own_; }

 private:
  struct Move {
    uint64_t after;  // So many steps.
    pb::Seat seat;
    bool leaves = false;
  };

  void Make(Move move);
  void MakeRoomFor(const std::string& barrier, uint64_t pushed);
  void NoteChange() { own_.set_sequence(own_.sequence() + 1); }

  pb::Attendance own_;
  std::deque<Move> moves_;
  std::deque<std::string> named_;  // After those moves. The last was used last.
  std::set<std::string> crowded_out_;
};

}  // namespace paceline

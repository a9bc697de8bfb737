#include "core/protocol/ledger/meetings.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <vector>

namespace paceline {
namespace {

using Seat = pb::Seat;

bool IsGone(const pb::WorkerRecord& worker) {
  return worker.attendance().presence() == pb::Attendance::GONE;
}

uint64_t Reached(const Seat& seat) { return seat.spent() ? 0 : seat.number(); }

bool HasAnswered(const pb::WorkerRecord& worker, const Seat& seat) {
  return !seat.takes_clock() || worker.attendance().presence() != pb::Attendance::PRESENT ||
         (worker.state() == pb::WorkerRecord::LIVE && seat.ready_as() == worker.member());
}

// The seats of one barrier, but for those of workers that are gone.
class Meeting {
 public:
  struct Obstacle {
    uint64_t from;  // It keeps this number shut, and all above.
    std::string who;
  };

  void Add(const pb::WorkerRecord& worker, const Seat& seat) {
    places_.push_back({&worker, &seat});
    if (seat.has_rank()) ranks_[seat.rank()] = std::max(ranks_[seat.rank()], Reached(seat));
  }

  // What one seat needs holds the others too, so that all that wait at a number pass together.
  std::optional<Obstacle> FirstObstacle() const {
    if (places_.empty()) return std::nullopt;
    const Place& last = *std::ranges::min_element(
        places_, {}, [](const Place& place) { return Reached(*place.seat); });
    std::optional<Obstacle> first;
    if (Reached(*last.seat) < std::numeric_limits<uint64_t>::max()) {
      first = {Reached(*last.seat) + 1, last.worker->name()};
    }
    for (const auto& [worker, seat] : places_) {
      if (!seat->waits() || seat->stage() != Seat::SHUT) continue;
      if (first && first->from <= seat->number()) continue;
      if (std::string who = Missing(*seat); !who.empty()) first = {seat->number(), std::move(who)};
    }
    return first;
  }

  const pb::WorkerRecord* FirstYetToAnswer() const {
    const auto found = std::ranges::find_if(places_, [](const Place& place) {
      return place.seat->stage() == Seat::CALLED && !HasAnswered(*place.worker, *place.seat);
    });
    return found == places_.end() ? nullptr : found->worker;
  }

  std::optional<uint64_t> HighestAwaited() const {
    std::optional<uint64_t> highest;
    for (const auto& [worker, seat] : places_) {
      if (IsWaiting(*seat)) highest = std::max(highest.value_or(0), seat->number());
    }
    return highest;
  }

 private:
  struct Place {
    const pb::WorkerRecord* worker;
    const Seat* seat;
  };

  std::string Missing(const Seat& seat) const {
    for (const uint32_t rank : seat.needed_ranks()) {
      const auto found = ranks_.find(rank);
      if (found == ranks_.end() || found->second < seat.number())
        return fmt::format("rank {}", rank);
    }
    if (places_.size() >= seat.needed_seats()) return "";
    return fmt::format("{} more of {} workers", seat.needed_seats() - places_.size(),
                       seat.needed_seats());
  }

  std::vector<Place> places_;
  std::map<uint32_t, uint64_t> ranks_;  // How far each has come.
};

// Only those at which somebody waits.
std::map<std::string_view, Meeting> MeetingsOf(const pb::LedgerState& state) {
  std::map<std::string_view, Meeting> meetings;
  for (const pb::WorkerRecord& worker : state.workers()) {
    for (const Seat& seat : worker.attendance().seats()) {
      if (IsWaiting(seat)) meetings.try_emplace(seat.barrier());
    }
  }
  if (meetings.empty()) return meetings;
  for (const pb::WorkerRecord& worker : state.workers()) {
    if (IsGone(worker)) continue;
    for (const Seat& seat : worker.attendance().seats()) {
      const auto meeting = meetings.find(seat.barrier());
      if (meeting != meetings.end()) meeting->second.Add(worker, seat);
    }
  }
  return meetings;
}

void ForSeatsAt(std::string_view barrier, pb::LedgerState& state, const auto& change) {
  for (pb::WorkerRecord& worker : *state.mutable_workers()) {
    if (!worker.has_attendance()) continue;
    for (Seat& seat : *worker.mutable_attendance()->mutable_seats()) {
      if (seat.barrier() == barrier) change(seat);
    }
  }
}

// A seat at which `one` stays, and to which `other` has yet to come.
const Seat* SeatAwaiting(const pb::WorkerRecord& one, const pb::WorkerRecord& other) {
  for (const Seat& seat : one.attendance().seats()) {
    if (!IsStaying(seat)) continue;
    const Seat* its = FindSeat(other.attendance(), seat.barrier());
    if (its != nullptr && Reached(*its) < seat.number()) return &seat;
    const auto is_needed = [&](const Seat& elsewhere) {
      return elsewhere.has_rank() && std::ranges::count(seat.needed_ranks(), elsewhere.rank()) > 0;
    };
    const bool has_come_as_rank = its != nullptr && its->has_rank();
    if (!has_come_as_rank && std::ranges::any_of(other.attendance().seats(), is_needed))
      return &seat;
  }
  return nullptr;
}

}  // namespace

const Seat* FindSeat(const pb::Attendance& attendance, std::string_view barrier) {
  const auto found = std::ranges::find(attendance.seats(), barrier, &Seat::barrier);
  return found == attendance.seats().end() ? nullptr : &*found;
}

bool HasSeatThatIs(Seat::Stage stage, const pb::Attendance& attendance) {
  return std::ranges::count(attendance.seats(), stage, &Seat::stage) > 0;
}

bool IsSeated(const pb::WorkerRecord& worker) {
  return !worker.attendance().seats().empty() && !IsGone(worker);
}

void GiveUp(pb::WorkerRecord& worker) {
  if (IsSeated(worker)) worker.mutable_attendance()->set_given_up_as(worker.member());
}

void NoteEviction(pb::WorkerRecord& worker) {
  if (IsSeated(worker)) worker.mutable_attendance()->set_evicted_as(worker.member());
}

// A rollback ends every membership, and says nothing of a worker's health.
bool WasDeclaredDead(const pb::WorkerRecord& worker) {
  return (worker.state() == pb::WorkerRecord::DEAD && !worker.rolled_back()) ||
         worker.attendance().given_up_as() == worker.member();
}

void MoveSeats(pb::LedgerState& state, pb::WorkerRecord& worker, pb::Attendance moved) {
  for (Seat& seat : *moved.mutable_seats()) {
    const Seat* before = FindSeat(worker.attendance(), seat.barrier());
    const bool stands = before != nullptr && before->turn() == seat.turn();
    seat.set_stage(stands ? before->stage() : Seat::SHUT);
    seat.set_spent(stands && before->spent());
    if (before == nullptr || before->number() == 0 || seat.number() > 0) continue;
    // It begins anew. Those that passed with it have not yet come to any number of the new run.
    ForSeatsAt(seat.barrier(), state, [&](Seat& other) {
      if (other.stage() == Seat::OPEN && other.number() == before->number()) other.set_spent(true);
    });
  }
  moved.set_given_up_as(worker.attendance().given_up_as());
  moved.set_evicted_as(worker.attendance().evicted_as());
  *worker.mutable_attendance() = std::move(moved);
}

void OpenSeats(pb::LedgerState& state, bool in_lockstep) {
  for (const auto& [barrier, meeting] : MeetingsOf(state)) {
    const std::optional<Meeting::Obstacle> obstacle = meeting.FirstObstacle();
    ForSeatsAt(barrier, state, [&](Seat& seat) {
      if (!seat.waits() || seat.stage() != Seat::SHUT) return;
      if (obstacle && obstacle->from <= seat.number()) return;
      seat.set_stage(seat.number() == 0 ? Seat::OPEN : Seat::CALLED);
    });
    if (in_lockstep && meeting.FirstYetToAnswer() != nullptr) continue;
    ForSeatsAt(barrier, state, [](Seat& seat) {
      if (seat.stage() == Seat::CALLED) seat.set_stage(Seat::OPEN);
    });
  }
}

std::string DescribeMeetings(const pb::LedgerState& state) {
  for (const auto& [barrier, meeting] : MeetingsOf(state)) {
    const std::optional<uint64_t> awaited = meeting.HighestAwaited();
    if (const auto obstacle = meeting.FirstObstacle();
        obstacle && awaited && obstacle->from <= *awaited) {
      return fmt::format("{} to reach barrier {} of '{}'", obstacle->who, *awaited, barrier);
    }
    if (const pb::WorkerRecord* called = meeting.FirstYetToAnswer()) {
      return fmt::format("{} to rejoin at barrier '{}'", called->name(), barrier);
    }
  }
  return "";
}

std::string DescribeStandoff(const pb::LedgerState& state, const pb::WorkerRecord& worker,
                             const std::function<bool(const pb::WorkerRecord&)>& is_current) {
  const auto& seats = worker.attendance().seats();
  if (IsGone(worker) || std::ranges::none_of(seats, IsStaying)) return "";
  for (const pb::WorkerRecord& other : state.workers()) {
    if (&other == &worker || IsGone(other)) continue;
    const Seat* own = SeatAwaiting(worker, other);
    const Seat* its = own == nullptr ? nullptr : SeatAwaiting(other, worker);
    if (its == nullptr || !is_current(other)) continue;
    return fmt::format("this worker waits for {0} at '{1}', while {0} waits for it at '{2}'",
                       other.name(), own->barrier(), its->barrier());
  }
  return "";
}

}  // namespace paceline

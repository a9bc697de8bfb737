// The part of a simulated worker that meets the others.
#include "sim/job/worker.h"

namespace paceline::sim {
namespace {

constexpr std::array kBarriers = {"trained", "validated"};
constexpr Duration kLongestBetweenBarriers = 600ms;

}  // namespace

pb::Seat Worker::SeatAt(uint64_t number, bool waits, const std::string& barrier) {
  pb::Seat seat;
  seat.set_barrier(barrier);
  seat.set_number(number);
  seat.set_waits(waits);
  seat.set_takes_clock(waits);
  return seat;
}

// It names both barriers with 0, and then comes to each in turn. A late worker skips those that the
// fleet has passed, as a restarted script skips epochs.
bool Worker::MeetIfDue() {
  if (!job_.plan.has_barriers) return false;
  if (seat_ && !TryPass()) return false;
  if (meetings_ >= kBarriers.size()) {
    // An epoch saves a step. On a slow link, a barrier would otherwise fall inside each one.
    const bool owes_step = meetings_ % kBarriers.size() == 0 && progress() == passed_after_;
    if (owes_step || world().now() < next_meeting_) return false;
    const uint64_t passed = job_.history.barriers().highest_passed();
    if (meetings_ < passed * kBarriers.size()) {
      meetings_ = passed * kBarriers.size();
      // One that comes back may still wait at a barrier that this one skips.
      Announce(SeatAt(passed - 1, /*waits=*/false, kBarriers.back()));
    }
  }
  const uint64_t number = meetings_ / kBarriers.size();
  const bool only_asks = number > 0 && random().OneIn(4);
  if (number > 0 && !only_asks) membership().Pause();
  ComeTo(SeatAt(number, /*waits=*/true, kBarriers.at(meetings_++ % kBarriers.size())));
  if (only_asks) {
    membership().EndWaitAt(seat_->barrier());
    phase_ = Phase::kAtGate;
  }
  return !only_asks;
}

// Inside a step, it may make any call that it could between two.
bool Worker::Wander() {
  reads_as_ = step_.member;
  if (!job_.plan.wanders) return false;
  if (step_.member != membership().member()) world().Count("step used after a rejoin");
  const Phase here = phase_;
  if (random().OneIn(200)) StopJob();
  if (random().OneIn(5) && !prefetch_ && !KnownTables().empty()) {
    prefetch_ = StartRead(KnownTables(), step_.clock, job_.oracle.FloorFor(peer()));
  }
  const bool pauses = random().OneIn(25);
  if (pauses) {
    membership().Pause();
    StayAway(random().Skewed(2s));
  }
  const bool waits = pauses || MeetIfDue();
  set_aside_ = set_aside_ || waits;
  (waits ? after_break_ : phase_) = here;
  return waits;
}

void Worker::LeaveBarriers() {
  job_.history.barriers().OnLeave(peer());
  if (seat_) membership().EndWaitAt(std::exchange(seat_, std::nullopt)->barrier());
  membership().LeaveBarrier();
  meetings_ = kBarriers.size();
  next_meeting_ = Duration::max();
  if (phase_ == Phase::kAtBarrier) {
    membership().Resume();
    phase_ = std::exchange(after_break_, Phase::kAtGate);
  }
}

void Worker::Announce(const pb::Seat& seat) {
  job_.history.barriers().OnReach(peer(), seat.barrier(), seat.number(),
                                  tickets_.empty() ? nullptr : tickets_.back());
  membership().Reach(seat);
}

void Worker::ComeTo(const pb::Seat& seat) {
  membership().StopWaiting();
  Announce(seat_.emplace(seat));
  phase_ = Phase::kAtBarrier;
}

bool Worker::TryPass() {
  if (!membership().TryPass(seat_->barrier())) return false;
  world().Trace(name(), "passes barrier {} of {}", seat_->number(), seat_->barrier());
  job_.history.barriers().OnPass(peer(), seat_->barrier());
  membership().EndWaitAt(std::exchange(seat_, std::nullopt)->barrier());
  passed_after_ = progress();
  if (job_.plan.has_barriers)
    next_meeting_ = world().now() + random().Between(0s, kLongestBetweenBarriers);
  return true;
}

}  // namespace paceline::sim

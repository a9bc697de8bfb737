// The part of a worker that waits for other workers. See ledger/meetings.h.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include "client/worker_state.h"

namespace paceline {
namespace {

void ThrowIfAtStandoff(const Membership& membership) {
  if (membership.standoff().empty()) return;
  throw InvalidArgument(fmt::format(
      "two workers would wait for each other for ever: {}. Every rank must come to the same "
      "barriers, collectives, loops and named edits, in the same order",
      membership.standoff()));
}

void AwaitOpening(Worker::State& worker, pb::Seat seat, Timeout timeout) {
  const Deadline deadline = DeadlineAfter(timeout);
  const std::string barrier = seat.barrier();
  // A call that only asks, or only names the barrier, keeps its clock, so that lockstep takes no
  // step without this worker.
  const bool pauses = seat.number() > 0 && (!timeout || timeout->count() > 0);
  worker.With([&](Membership& membership) {
    membership.Reach(std::move(seat));
    if (pauses) worker.Pause(membership);
  });
  const absl::Cleanup go_on = [&] {
    worker.driver.With([&](Session& session) {
      if (pauses) worker.Resume(session.membership());
      session.membership().EndWaitAt(barrier);
    });
  };
  worker.driver.Await("at a barrier", deadline, [&](Session& session) {
    Membership& membership = worker.Usable(session);
    if (membership.TryPass(barrier)) {
      worker.epoch.Raise();
      return true;
    }
    ThrowIfAtStandoff(membership);
    return false;
  });
}

pb::Seat SeatAt(std::string_view barrier, uint64_t number) {
  CheckName("a barrier", barrier);
  pb::Seat seat;
  seat.set_barrier(std::string(barrier));
  seat.set_number(number);
  return seat;
}

}  // namespace

void Worker::barrier(std::string_view name, uint64_t number, Timeout timeout) {
  pb::Seat seat = SeatAt(name, number);
  seat.set_waits(true);
  seat.set_stays(!DeadlineAfter(timeout));
  // One that has paused, and has never begun a step, has said that the others train without it.
  seat.set_takes_clock(
      state_->With([&](Membership&) { return state_->pauses == 0 || state_->latest; }));
  AwaitOpening(*state_, std::move(seat), timeout);
}

void Worker::reach_barrier(std::string_view name, uint64_t number) {
  state_->driver.With([&](Session& session) { session.membership().Reach(SeatAt(name, number)); });
}

void Worker::leave_barrier() {
  state_->driver.With([](Session& session) { session.membership().LeaveBarrier(); });
}

void Worker::take_seat(const std::string& json, Timeout timeout) {
  pb::Seat seat;
  if (const auto parsed = google::protobuf::util::JsonStringToMessage(json, &seat); !parsed.ok()) {
    throw InvalidArgument("that is no seat: " + parsed.ToString());
  }
  CheckName("a barrier", seat.barrier());
  if (seat.waits()) return AwaitOpening(*state_, std::move(seat), timeout);
  state_->driver.With([&](Session& session) { session.membership().Reach(std::move(seat)); });
}

void Worker::leave_seat(std::string_view barrier) {
  CheckName("a barrier", barrier);
  state_->driver.With([&](Session& session) { session.membership().LeaveBarrier(barrier); });
}

}  // namespace paceline

// The schedule of modes: which bound holds at which clocks.
#pragma once

#include <optional>
#include <string>

#include "core/protocol/wire/bound_range.h"
#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Schedule = google::protobuf::RepeatedPtrField<pb::ModeChange>;

constexpr int64_t kMaxBound = 1'000'000;

// None for a clock so old that its entry is gone.
std::optional<int64_t> BoundAt(const Schedule& schedule, Clock clock);
// The smallest bound at `clock` or after it. kAsync only if there is no bound at all.
int64_t TightestBoundFrom(const Schedule& schedule, Clock clock);
// The first clock whose bound still holds the front back. That is the `minimum`, but for bounds
// that `auto` has since moved, and all of whose clocks the `horizon` has let begin.
Clock FirstBindingClock(const Schedule& schedule, Clock minimum, Clock horizon);
std::optional<Clock> FirstLockstepClockFrom(const Schedule& schedule, Clock clock);

// Replaces whatever was scheduled from `boundary` on, and forgets entries long past `minimum`.
void ScheduleBound(Schedule& schedule, Clock boundary, int64_t bound, BoundRange range,
                   Clock minimum);

BoundRange RangeOf(const pb::ModeChange& change);
// Empty if an operator may set it.
std::string RangeError(BoundRange range);

// A Genesis and a SetMode hold a mode alike.
template <typename Request>
BoundRange ModeIn(const Request& request) {
  return {request.bound(), request.has_widest_bound() ? request.widest_bound() : request.bound()};
}
template <typename Request>
void PutMode(BoundRange mode, Request& request) {
  request.set_bound(mode.least);
  if (mode.is_auto()) request.set_widest_bound(mode.most);
}

// "lockstep", "bound 3", "async" or "auto from 3 to 8".
std::string DescribeBound(BoundRange mode);

}  // namespace paceline

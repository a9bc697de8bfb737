// The schedule of modes: which bound holds at which clocks.
#pragma once

#include <optional>
#include <string>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Schedule = google::protobuf::RepeatedPtrField<pb::ModeChange>;

constexpr int64_t kMaxBound = 1'000'000;

// None for a clock so old that its entry is gone.
std::optional<int64_t> BoundAt(const Schedule& schedule, Clock clock);
// The smallest bound at `clock` or after it. kAsync only if there is no bound at all.
int64_t TightestBoundFrom(const Schedule& schedule, Clock clock);
std::optional<Clock> FirstLockstepClockFrom(const Schedule& schedule, Clock clock);

// Replaces whatever was scheduled from `boundary` on, and forgets entries long past `minimum`.
void ScheduleBound(Schedule& schedule, Clock boundary, int64_t bound, Clock minimum);

// "lockstep", "bound 3" or "async".
std::string DescribeBound(int64_t bound);

}  // namespace paceline

#include "core/protocol/ledger/schedule.h"

#include <algorithm>

namespace paceline {
namespace {

// A worker that has not heard of its death still reads at old clocks.
constexpr int kPastEntriesKept = 8;

int EntryAt(const Schedule& schedule, Clock clock) {
  int entry = schedule.size() - 1;
  while (entry >= 0 && schedule[entry].from_clock() > clock) --entry;
  return entry;
}

}  // namespace

std::optional<int64_t> BoundAt(const Schedule& schedule, Clock clock) {
  const int entry = EntryAt(schedule, clock);
  return entry < 0 ? std::nullopt : std::optional(schedule[entry].bound());
}

int64_t TightestBoundFrom(const Schedule& schedule, Clock clock) {
  int64_t tightest = kAsync;
  for (int i = std::max(0, EntryAt(schedule, clock)); i < schedule.size(); ++i) {
    const int64_t bound = schedule[i].bound();
    if (bound != kAsync && (tightest == kAsync || bound < tightest)) tightest = bound;
  }
  return tightest;
}

std::optional<Clock> FirstLockstepClockFrom(const Schedule& schedule, Clock clock) {
  for (int i = std::max(0, EntryAt(schedule, clock)); i < schedule.size(); ++i) {
    if (schedule[i].bound() == kLockstep) return std::max(clock, schedule[i].from_clock());
  }
  return std::nullopt;
}

void ScheduleBound(Schedule& schedule, Clock boundary, int64_t bound, Clock minimum) {
  while (!schedule.empty() && schedule.rbegin()->from_clock() >= boundary) schedule.RemoveLast();
  if (schedule.empty() || schedule.rbegin()->bound() != bound) {
    pb::ModeChange& change = *schedule.Add();
    change.set_from_clock(boundary);
    change.set_bound(bound);
  }
  schedule.DeleteSubrange(0, std::max(0, EntryAt(schedule, minimum) - kPastEntriesKept));
}

std::string DescribeBound(int64_t bound) {
  if (bound == kLockstep) return "lockstep";
  return bound == kAsync ? "async" : "bound " + std::to_string(bound);
}

}  // namespace paceline

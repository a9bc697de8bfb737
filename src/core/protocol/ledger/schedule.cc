#include "core/protocol/ledger/schedule.h"

#include <fmt/core.h>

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

Clock FirstBindingClock(const Schedule& schedule, Clock minimum, Clock horizon) {
  Clock first = minimum;
  for (int i = std::max(0, EntryAt(schedule, minimum)) + 1; i < schedule.size(); ++i) {
    const bool is_move =
        schedule[i].has_range() && RangeOf(schedule[i]) == RangeOf(schedule[i - 1]);
    if (!is_move || schedule[i].from_clock() > horizon + 1) break;
    first = schedule[i].from_clock();
  }
  return first;
}

std::optional<Clock> FirstLockstepClockFrom(const Schedule& schedule, Clock clock) {
  for (int i = std::max(0, EntryAt(schedule, clock)); i < schedule.size(); ++i) {
    if (schedule[i].bound() == kLockstep) return std::max(clock, schedule[i].from_clock());
  }
  return std::nullopt;
}

void ScheduleBound(Schedule& schedule, Clock boundary, int64_t bound, BoundRange range,
                   Clock minimum) {
  while (!schedule.empty() && schedule.rbegin()->from_clock() >= boundary) schedule.RemoveLast();
  if (schedule.empty() || schedule.rbegin()->bound() != bound ||
      RangeOf(*schedule.rbegin()) != range) {
    pb::ModeChange& change = *schedule.Add();
    change.set_from_clock(boundary);
    change.set_bound(bound);
    if (range.is_auto()) {
      change.mutable_range()->set_least(range.least);
      change.mutable_range()->set_most(range.most);
    }
  }
  schedule.DeleteSubrange(0, std::max(0, EntryAt(schedule, minimum) - kPastEntriesKept));
}

BoundRange RangeOf(const pb::ModeChange& change) {
  if (!change.has_range()) return change.bound();
  return {change.range().least(), change.range().most()};
}

std::string RangeError(BoundRange range) {
  if (range.most < kAsync || range.most > kMaxBound) {
    return fmt::format("a bound must be between 0 and {}, not {}", kMaxBound, range.most);
  }
  // Lockstep and async change what a loop may count on, so only the operator enters them.
  if (range.is_auto() && (range.least < 1 || range.least > range.most)) {
    return fmt::format("auto needs bounds of 1 or more, the lower first, not {} to {}", range.least,
                       range.most);
  }
  return "";
}

std::string DescribeBound(BoundRange mode) {
  if (mode.is_auto()) return fmt::format("auto from {} to {}", mode.least, mode.most);
  if (mode == kLockstep) return "lockstep";
  return mode == kAsync ? "async" : fmt::format("bound {}", mode.least);
}

}  // namespace paceline

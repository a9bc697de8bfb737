#include "sim/world/world.h"

#include <algorithm>

#include "core/base/check.h"

namespace paceline {

// The linker takes this in place of the one that aborts, so a broken invariant names its seed.
void FailCheck(const char* condition, const char* file, int line) {
  throw sim::Violation{fmt::format("{}:{}: {} does not hold", file, line, condition)};
}

namespace sim {

void World::After(Duration delay, std::function<void()> event) {
  events_.push_back({now_ + delay, scheduled_++, std::move(event)});
  std::ranges::push_heap(events_, std::greater{});
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().at > end) {
      now_ = end;
      return false;
    }
    std::ranges::pop_heap(events_, std::greater{});
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.at;
    event.run();
  }
  return true;
}

void World::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

void World::Count(std::string_view what) {
  ++counts_[what];
  Trace("*", "{}", what);
}

uint64_t World::counted(std::string_view what) const {
  const auto found = counts_.find(what);
  return found == counts_.end() ? 0 : found->second;
}

void World::Print(std::string_view who, std::string_view text) {
  *trace_ << fmt::format("{:10.6f} {:>6} {}\n", ToSeconds(now_), who, text);
}

}  // namespace sim
}  // namespace paceline

#include "sim/world/world.h"

#include <algorithm>
#include <utility>

#include "core/base/check.h"

namespace paceline {

// The linker takes this in place of the one that aborts, so a broken invariant names its seed.
void FailCheck(const char* condition, const char* file, int line) {
  throw sim::Violation{fmt::format("{}:{}: {} does not hold", file, line, condition)};
}

namespace sim {

void World::After(Duration delay, std::function<void()> event) {
  if (free_actions_.empty()) {
    free_actions_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_actions_.back()] = std::move(event);
  events_.push_back({now_ + delay, scheduled_++, free_actions_.back()});
  free_actions_.pop_back();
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
    const Event event = events_.back();
    events_.pop_back();
    free_actions_.push_back(event.action);
    now_ = event.at;
    std::exchange(actions_[event.action], nullptr)();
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

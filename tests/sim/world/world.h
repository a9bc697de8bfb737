#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <map>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "sim/world/random.h"

namespace paceline::sim {

// Ends a run. It is no std::exception, so that the code under test cannot swallow it.
struct Violation {
  std::string text;
};

template <typename... Args>
void Require(bool holds, fmt::format_string<Args...> complaint, Args&&... args) {
  if (!holds) throw Violation{fmt::format(complaint, std::forward<Args>(args)...)};
}

// How often each rare thing happened, by a name that is a string literal.
using Counts = std::map<std::string_view, uint64_t>;

// Simulated time, the only source of chance, and the record of what happened.
class World {
 public:
  World(uint64_t seed, std::ostream* trace) : seed_(seed), random_(seed), trace_(trace) {}

  uint64_t seed() const { return seed_; }

  Duration now() const { return now_; }
  Random& random() { return random_; }

  void After(Duration delay, std::function<void()> event);
  // Runs events until `done` holds, and returns false if `limit` passes first.
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  void RunFor(Duration duration);

  bool tracing() const { return trace_ != nullptr; }
  template <typename... Args>
  void Trace(std::string_view who, fmt::format_string<Args...> text, Args&&... args) {
    if (tracing()) Print(who, fmt::format(text, std::forward<Args>(args)...));
  }
  void Count(std::string_view what);
  uint64_t counted(std::string_view what) const;
  const Counts& counts() const { return counts_; }

 private:
  struct Event {
    Duration at;
    uint64_t order;
    std::function<void()> run;
    bool operator>(const Event& other) const {
      return at != other.at ? at > other.at : order > other.order;
    }
  };

  void Print(std::string_view who, std::string_view text);

  uint64_t seed_;
  Random random_;
  std::ostream* trace_;
  Duration now_{};
  uint64_t scheduled_ = 0;
  std::vector<Event> events_;  // A heap, earliest first.
  Counts counts_;
};

}  // namespace paceline::sim

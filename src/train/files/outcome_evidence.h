#pragma once

#include <array>
#include <cmath>
#include <cstdint>

namespace paceline {

// Whether a column is a second outcome, such as a count of clicks, a purchase or a click's time.
// Such a column is unknown when the model is served, and a model that leans on it is useless.
class OutcomeEvidence {
 public:
  // A cell is set unless it is empty, zero or false.
  void Add(bool set, bool clicked) { ++rows_[set ? 1 : 0][clicked ? 1 : 0]; }

  // It is set only in clicked rows, or in just the others, and chance cannot explain that.
  bool IsOutcome() const {
    const auto& [unset, set] = rows_;
    const auto all = static_cast<double>(unset[0] + unset[1] + set[0] + set[1]);
    const double rate = static_cast<double>(unset[1] + set[1]) / all;
    const auto by_chance = [&](uint64_t clicks) { return std::pow(rate, clicks) > kChance; };
    if (set[0] == 0) return !by_chance(set[1]);
    return set[1] == 0 && unset[0] == 0 && !by_chance(unset[1]);
  }

 private:
  static constexpr double kChance = 1e-9;

  std::array<std::array<uint64_t, 2>, 2> rows_{};
};

}  // namespace paceline

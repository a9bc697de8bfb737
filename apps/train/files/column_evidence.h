// What no one cell tells, but a column's cells together can.
#pragma once

#include <array>
#include <cmath>
#include <set>

#include "apps/train/files/cells.h"

namespace paceline {

// Whether 12,345 is one number or two ids.
class CommaEvidence {
 public:
  // The cell has a comma.
  void Add(std::string_view cell) {
    const size_t comma = cell.find(',');
    const bool is_number = ParseSavedNumber(cell, ',').has_value();
    const bool bare = HasOnly(cell, "0123456789,");
    shows_number_ = shows_number_ || (is_number && !bare);
    if (!bare || comma == 0 || cell.ends_with(',')) return;
    if (!is_number) list_ = cell;
    const std::string_view second = cell.substr(comma + 1);
    shows_number_ = shows_number_ || second.starts_with('0') || cell.starts_with('0');
    has_long_pair_ = has_long_pair_ || std::min(comma, second.size()) >= kDigitsOfAnId;
    if (second_parts_.size() < kPartsToExpectAZero) second_parts_.emplace(second);
    if (cell.size() > pair_.size()) pair_ = cell;
  }

  // Whether there was a cell such as 1,2,3, which can be no number.
  bool shows_list() const { return !list_.empty(); }
  const std::string& list() const { return list_; }
  // Whether there was one such as 3,05, which can be no list of ids.
  bool shows_number() const { return shows_number_; }
  // A cell that may be several ids; empty if the column reads well as numbers.
  std::string doubt() const {
    const bool like_ids = has_long_pair_ || second_parts_.size() == kPartsToExpectAZero;
    return list_.empty() && like_ids && !shows_number_ ? pair_ : list_;
  }

 private:
  // One fraction in ten starts with a zero, and no id does.
  static constexpr size_t kPartsToExpectAZero = 20;
  static constexpr size_t kDigitsOfAnId = 4;

  std::string list_, pair_;
  bool shows_number_ = false, has_long_pair_ = false;
  std::set<std::string> second_parts_;
};

// Whether 108 136 is one number or two ids.
class SpaceEvidence {
 public:
  // The cell has a space.
  void Add(std::string_view cell) {
    const bool is_number = ParseSavedNumber(cell, ',').has_value();
    if (!HasOnly(cell, "0123456789 ")) {
      shows_number_ = shows_number_ || is_number;
    } else if (!is_number) {
      list_ = cell;
    } else {
      shows_number_ = shows_number_ || cell.find(" 0") != std::string_view::npos;
      has_short_start_ = has_short_start_ || cell.find(' ') < 3;
      if (either_.size() < kCellsToExpectAZero) either_.emplace(cell);
    }
  }

  // Whether there was a cell such as 7 12, which can be no number.
  bool shows_list() const { return !list_.empty(); }
  // A cell that can be either, or none.
  std::string either() const { return either_.empty() ? "" : *either_.begin(); }
  bool ReadsWellAsLists() const { return shows_list() && !shows_number_; }
  bool ReadsWellAsNumbers() const {
    return !shows_list() &&
           (shows_number_ || (has_short_start_ && either_.size() < kCellsToExpectAZero));
  }

 private:
  // One group of thousands in ten starts with a zero, and no id does.
  static constexpr size_t kCellsToExpectAZero = 60;

  std::string list_;
  std::set<std::string> either_;
  bool shows_number_ = false, has_short_start_ = false;
};

// Whether a column is a second outcome, such as a count of clicks, a purchase or a click's time.
// Such a column is unknown when the model is served, and a model that leans on it is useless.
class OutcomeEvidence {
 public:
  // A cell is set unless it is empty, zero or false.
  void Add(bool set, bool clicked) { ++rows_[set ? 1 : 0][clicked ? 1 : 0]; }

  // It is set only in clicked rows, or in just the others, and chance cannot explain that.
  bool IsOutcome(bool classes_swapped) const {
    const auto& [unset, set] = rows_;
    const size_t click = classes_swapped ? 0 : 1;
    const double rate = (unset[click] + set[click]) / (unset[0] + unset[1] + set[0] + set[1]);
    if (set[1 - click] == 0) return std::pow(rate, set[click]) <= kChance;
    return set[click] == 0 && unset[1 - click] == 0 && std::pow(rate, unset[click]) <= kChance;
  }

 private:
  static constexpr double kChance = 1e-9;

  std::array<std::array<double, 2>, 2> rows_{};
};

}  // namespace paceline

#include "apps/train/files/unknown_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "apps/train/files/labels.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr size_t kRowsCompared = 200;
constexpr double kHighestFirstName = 2;  // R begins with V1, which may have been the label.

bool HasNoDigit(std::string_view cell) { return std::ranges::none_of(cell, absl::ascii_isdigit); }

// As f2 follows f1.
bool CountsOn(std::string_view cell, std::string_view next) {
  const size_t stem = cell.find_last_not_of("0123456789") + 1;
  if (!next.starts_with(cell.substr(0, stem))) return false;
  const std::optional<double> number = ParseNumber(cell.substr(stem));
  return number && ParseNumber(next.substr(stem)) == *number + 1;
}

// As in I1,I2,C1,C2,C3: each cell counts on from its neighbour, or that from it.
bool AreNumberedNames(const Cells& cells) {
  for (size_t i = 0; i < cells.size(); ++i) {
    const bool follows = i > 0 && CountsOn(cells[i - 1], cells[i]);
    if (!follows && (i + 1 == cells.size() || !CountsOn(cells[i], cells[i + 1]))) return false;
  }
  const std::string_view first = cells.front();
  return ParseNumber(first.substr(first.find_last_not_of("0123456789") + 1)) <= kHighestFirstName;
}

bool IsNumber(std::string_view cell) { return ParseNumber(cell).has_value(); }

}  // namespace

bool IsWord(std::string_view cell) {
  const auto is_letter = [](unsigned char c) { return absl::ascii_isalpha(c) || c >= 0x80; };
  return !IsMissing(cell) && !ParseNumber(cell) && !UsualLabel(cell) &&
         std::ranges::any_of(cell, is_letter);
}

void UnknownHeader::Add(const Cells& cells, std::span<const Feature> features) {
  if (!knows_) return;
  if (rows_ == 0 && std::ranges::all_of(cells, &std::string_view::empty)) return;
  ++rows_;
  if (rows_ > kRowsCompared || (rows_ > 1 && first_.empty())) return;
  if (rows_ > 1 && std::ranges::none_of(cells, IsNumber)) is_above_numbers_ = false;
  if (!std::ranges::all_of(cells, IsWord)) return;
  Keys keys(features.size());
  std::ranges::transform(features, keys.begin(), &Feature::key);
  const bool has_name = std::ranges::any_of(cells, HasNoDigit) || AreNumberedNames(cells);
  if (rows_ == 1) {
    first_cell_ = cells.front();
    first_ = std::move(keys);
    has_name_ = has_name;
  } else if (has_name && keys != first_) {
    others_.push_back(std::move(keys));
  }
}

void UnknownHeader::Finish() const {
  if (rows_ < 2 || first_.empty() || !(has_name_ || is_above_numbers_) || knows_(first_)) return;
  if (!std::ranges::all_of(others_, knows_)) return;
  throw InvalidArgument(
      fmt::format("the first line, from {} on, has only words that the model has never met, so it "
                  "may be a header. If so, remove it. If not, give each row a label, such as 0",
                  Excerpt(first_cell_)));
}

}  // namespace paceline

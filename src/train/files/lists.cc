#include "train/files/lists.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "train/files/saved_number.h"

namespace paceline {
namespace {

constexpr size_t kNone = std::string_view::npos;
// One fraction in ten starts with a zero, and no id does.
constexpr size_t kPartsToExpectAZero = 20;
constexpr size_t kDigitsOfAnId = 4;

bool IsDigitsAnd(std::string_view text, char mark) {
  return std::ranges::all_of(text, [mark](char c) { return c == mark || absl::ascii_isdigit(c); });
}

}  // namespace

void SplitList(std::string_view cell, bool any_words, std::vector<std::string_view>& values) {
  values.clear();
  const bool bracketed = cell.starts_with('[') && cell.ends_with(']');
  if (bracketed) cell = cell.substr(1, cell.size() - 2);
  const auto is_mark = [](char c) { return c == '|' || c == ',' || c == ';' || c == '^'; };
  const bool marked = std::ranges::any_of(cell, is_mark);
  const bool spaced = cell.find(' ') != kNone && (any_words || bracketed || IsDigitsAnd(cell, ' '));
  if (!bracketed && !marked && !spaced) return;
  const absl::string_view text(cell.data(), cell.size());
  for (const absl::string_view part :
       absl::StrSplit(text, absl::ByAnyChar(marked ? "|,;^" : " "))) {
    const size_t begin = part.find_first_not_of(" '\"");
    if (begin == kNone) continue;
    values.emplace_back(part.data() + begin, part.find_last_not_of(" '\"") + 1 - begin);
  }
}

void CommaEvidence::Add(std::string_view cell) {
  const size_t comma = cell.find(',');
  if (comma == kNone || !list_.empty()) return;
  const bool is_number = ParseSavedNumber(cell, ',').has_value();
  if (!IsDigitsAnd(cell, ',')) {
    shows_number_ = shows_number_ || is_number;
    return;
  }
  if (comma == 0 || cell.ends_with(',')) return;
  if (!is_number) {
    list_ = cell;
    return;
  }
  const std::string_view second = cell.substr(comma + 1);
  shows_number_ = shows_number_ || second.starts_with('0') || cell.starts_with('0');
  has_long_pair_ = has_long_pair_ || std::min(comma, second.size()) >= kDigitsOfAnId;
  if (second_parts_.size() < kPartsToExpectAZero) second_parts_.emplace(second);
  if (cell.size() > pair_.size()) pair_ = cell;
}

std::string_view CommaEvidence::doubt() const {
  const bool like_ids = has_long_pair_ || second_parts_.size() == kPartsToExpectAZero;
  return like_ids && !shows_number_ ? std::string_view(pair_) : std::string_view();
}

}  // namespace paceline

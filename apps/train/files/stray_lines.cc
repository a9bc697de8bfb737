#include "apps/train/files/stray_lines.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr std::string_view kHeaderAdvice =
    "Put each table in a file of its own, and give --columns only to files with no header";

bool IsRule(const Cells& cells) {
  const auto has_dashes = [](std::string_view cell) { return HasOnly(cell, "-="); };
  return std::ranges::all_of(cells, has_dashes) &&
         std::ranges::any_of(cells, [](std::string_view cell) { return cell.size() > 2; });
}

bool IsNumber(std::string_view cell) { return ParseSavedNumber(cell, ',').has_value(); }

bool IsBlank(std::string_view cell) { return IsMissing(cell) || HasOnly(cell, "?-."); }

// As EUR, m2 or %, and unlike <5 or 3|4.
bool MayBeUnit(std::string_view cell) {
  return !IsBlank(cell) && (std::ranges::any_of(cell, absl::ascii_isalpha) ||
                            std::ranges::none_of(cell, absl::ascii_isdigit));
}

using Table = std::vector<std::vector<std::string>>;

// Ids of one column have the same letters around their digits, or the same length.
std::vector<std::string> FormsOf(const std::string& cell) {
  std::string letters = cell;
  if (std::erase_if(letters, absl::ascii_isdigit) == 0) return {};
  return {letters, fmt::format("\n{}", cell.size())};
}

// For each row, whether one of its features has a trait that another row's has too.
template <typename Traits>
std::vector<bool> AreLikeAnother(const Table& table, const std::vector<Column>& columns,
                                 const Traits& traits_of) {
  std::vector<bool> is_like_another(table.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].IsFeature()) continue;
    std::map<std::string, size_t> first_with;
    for (size_t at = 0; at < table.size(); ++at) {
      for (std::string& trait : traits_of(table[at][i])) {
        const auto [first, is_new] = first_with.emplace(std::move(trait), at);
        if (!is_new) is_like_another[at] = is_like_another[first->second] = true;
      }
    }
  }
  return is_like_another;
}

// Whether the first row has a word in every feature that no other row has there, and it alone has
// no id of the others' form. Among many rows, it is enough that it alone shares no value.
bool StandsAlone(const Table& table, const std::vector<Column>& columns) {
  constexpr size_t kManyRows = 20;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].IsFeature()) continue;
    if (columns[i].kept || std::ranges::none_of(table[0][i], absl::ascii_isalpha)) return false;
  }
  const auto is_only_first = [](const std::vector<bool>& is_like) {
    return !is_like[0] && std::ranges::count(is_like, false) == 1;
  };
  const auto itself = [](const std::string& cell) { return std::vector{cell}; };
  const std::vector<bool> by_value = AreLikeAnother(table, columns, itself);
  if (table.size() < 2 || by_value[0]) return false;
  return is_only_first(AreLikeAnother(table, columns, FormsOf)) ||
         (table.size() >= kManyRows && is_only_first(by_value));
}

}  // namespace

StrayLines::StrayLines(const TableLayout& layout, const std::vector<KnownLabel>& known)
    : columns_(layout.columns), has_header_(layout.has_header) {
  if (!known.empty()) known_.emplace("", known);
  for (size_t i = 0; i < columns_.size(); ++i) {
    const std::string& name = columns_[i].name;
    const bool is_word = !name.empty() && !ParseNumber(name);
    if (is_word) names_.insert(name);
    if (columns_[i].kind != Column::Kind::kLabel) continue;
    label_at_ = i;
    if (is_word) label_names_.insert(name);
  }
}

void StrayLines::NoteFirstRows(std::span<const std::string> rows, char separator) {
  Table table;
  bool first_recurs = false;
  Cells cells;
  std::string storage;
  for (const std::string& row : rows) {
    SplitCells(row, separator, cells, storage);
    if (cells.size() < columns_.size() || IsComment(row) || IsHeader(cells)) continue;
    if (!table.empty() && std::ranges::equal(cells, table.front())) {
      first_recurs = true;
    } else {
      table.emplace_back(cells.begin(), cells.end());
    }
  }
  if (table.empty()) return;
  std::string unit;
  for (size_t i = 0; i < columns_.size(); ++i) {
    const Column& column = columns_[i];
    const std::string& first = table.front()[i];
    if (!column.IsFeature()) continue;
    if (IsNumber(first)) return;
    if (column.kind != Column::Kind::kAny || !MayBeUnit(first)) continue;
    const auto below = std::span(table).subspan(1);
    const auto has_number = [&](const auto& row) { return IsNumber(row[i]); };
    const auto has_word = [&](const auto& row) { return MayBeUnit(row[i]) && !has_number(row); };
    if (std::ranges::none_of(below, has_number) || std::ranges::any_of(below, has_word)) continue;
    if (column.kept) return;
    unit = fmt::format(
        "column {0} has {1} above its numbers, so this may be {2}. Remove it, or pass --keep {0} "
        "if it is an example",
        Excerpt(column.name), Excerpt(first), has_header_ ? "a row of units" : "a header");
  }
  if (unit.empty() && !has_header_ && !first_recurs && StandsAlone(table, columns_)) {
    unit =
        "only this line is like no other, so it may be a header. Remove it, or pass "
        "--keep with any column if it is an example";
  }
  unit_ = std::move(unit);
}

void StrayLines::Check(std::string_view line, const Cells& cells) {
  const std::string unit = std::exchange(unit_, {});
  const std::string_view label = label_at_ ? cells[*label_at_] : "";
  if (label_at_ && (UsualLabel(label) || (known_ && known_->MayBe(label)))) {
    ++labelled_;
    return;
  }
  if (IsComment(line)) {
    throw InvalidArgument("this could be a comment or a row: remove it, or quote its first cell");
  }
  if (std::ranges::all_of(cells, &std::string_view::empty)) {
    throw InvalidArgument(
        "all cells are empty, so this could be a blank row or an example. Remove it, or write \\N "
        "in a cell to have it scored");
  }
  if (IsRule(cells)) throw InvalidArgument("this line of dashes is no row: remove it");
  if (IsHeader(cells)) {
    throw InvalidArgument(fmt::format("this is a header, and no row. {}", kHeaderAdvice));
  }
  if (!unit.empty()) throw InvalidArgument(unit);
  if (IsMissing(label) || std::ranges::none_of(label, absl::ascii_isalpha)) return;
  if (++with_words_ == 1) first_word_ = label;
}

void StrayLines::Finish() const {
  if (has_header_ || with_words_ != 1 || labelled_ == 0) return;
  throw InvalidArgument(fmt::format("one line has the label {}, so it may be a header. {}",
                                    Excerpt(first_word_), kHeaderAdvice));
}

bool StrayLines::IsHeader(const Cells& cells) const {
  if (known_ && label_at_ && label_names_.contains(Lowered(cells[*label_at_]))) return true;
  if (names_.size() < 2 || !(cells[0].empty() || names_.contains(Lowered(cells[0])))) return false;
  std::set<std::string> named;
  for (const std::string_view cell : cells) {
    if (std::string name = Lowered(cell); names_.contains(name)) named.insert(std::move(name));
  }
  // A ticked box may hold its column's name, and then the others are empty.
  const auto empty = static_cast<size_t>(std::ranges::count_if(cells, &std::string_view::empty));
  return named.size() >= 2 && 2 * named.size() > names_.size() &&
         empty + names_.size() <= cells.size();
}

}  // namespace paceline

#include "apps/train/files/criteo.h"

#include <fmt/format.h>

namespace paceline {
namespace {

using Kind = Column::Kind;
using Values = std::set<std::string>;

constexpr size_t kNumbers = 13;

bool IsHash(std::string_view cell) { return cell.size() == 8 && HasOnly(cell, "0123456789abcdef"); }
bool IsNumber(std::string_view cell) { return ParseSavedNumber(cell, ',').has_value(); }
bool AreHashes(const Values& values) { return std::ranges::all_of(values, IsHash); }
bool AreNumbers(const Values& values) { return std::ranges::all_of(values, IsNumber); }

// As categories, numbers would lose their sizes, and lists their values.
bool AreNames(const Values& values) {
  const auto is_list = [](const std::string& cell) { return WouldSplit(cell, {}); };
  return AreHashes(values) || (!AreNumbers(values) && std::ranges::none_of(values, is_list));
}

bool AreLabels(const Values& values) {
  return !values.empty() &&
         std::ranges::all_of(values, [](const auto& each) { return UsualLabel(each).has_value(); });
}

std::vector<Values> ValuesOfColumns(Lines head, char separator) {
  std::vector<Values> columns(kCriteoColumns);
  Cells cells;
  std::string storage;
  for (const std::string& line : head) {
    SplitCells(line, separator, cells, storage);
    if (cells.size() < kCriteoColumns || !UsualLabel(cells[0])) continue;
    for (size_t i = 0; i < kCriteoColumns; ++i) {
      if (!IsMissing(cells[i])) columns[i].emplace(cells[i]);
    }
  }
  return columns;
}

bool NamesOneOfCriteos(const ColumnOptions& options) {
  const std::vector<Column> columns = CriteoColumns();
  const auto is_criteos = [&](const std::string& name) {
    return std::ranges::count(columns, Lowered(name), &Column::name) > 0;
  };
  const auto given = {&options.weight, &options.ignore, &options.keep,
                      &options.multi,  &options.number, &options.category};
  return std::ranges::any_of(
      given, [&](const auto* names) { return std::ranges::any_of(*names, is_criteos); });
}

}  // namespace

std::vector<Column> CriteoColumns() {
  std::vector<Column> columns{{"label", Kind::kLabel}};
  for (size_t i = 1; i < kCriteoColumns; ++i) {
    columns.push_back(i <= kNumbers
                          ? Column{fmt::format("i{}", i), Kind::kNumber, true}
                          : Column{fmt::format("c{}", i - kNumbers), Kind::kCategory, true});
  }
  return columns;
}

bool IsCriteos(Lines head, char separator, const ColumnOptions& options) {
  const std::vector<Column>& before = options.earlier.layout.columns;
  if (!before.empty()) return !ParseNumber(before.back().name);
  // Only a model from before there were records is scored this way.
  if (options.scoring || NamesOneOfCriteos(options)) return true;
  const std::vector<Values> columns = ValuesOfColumns(head, separator);
  const auto numbers = std::span(columns).subspan(1, kNumbers);
  const auto categories = std::span(columns).subspan(1 + kNumbers);
  // Beside Criteo's own hashes, a word among the numbers is damage, and must be reported.
  if (std::ranges::all_of(categories, AreHashes) &&
      !std::ranges::all_of(categories, &Values::empty))
    return true;
  // With a possible label at each end, only Criteo's format says which it is.
  return std::ranges::all_of(numbers, AreNumbers) &&
         (std::ranges::all_of(categories, AreNames) ||
          (options.label.empty() && AreLabels(columns.back())));
}

}  // namespace paceline

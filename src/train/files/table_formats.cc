// Tells a table's separator and columns from its first line: Criteo's, or any other.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "paceline/errors.h"
#include "train/files/cells.h"
#include "train/files/table_parser.h"

namespace paceline {
namespace {

using Cells = std::vector<std::string_view>;
using Kind = Column::Kind;

constexpr std::string_view kSeparators = "\t,;| ";
constexpr size_t kCriteoNumbers = 13;
constexpr size_t kCriteoCategories = 26;

std::optional<size_t> PositionOf(const std::string& column, size_t columns) {
  size_t position = 0;
  return absl::SimpleAtoi(column, &position) && position < columns ? std::optional(position)
                                                                   : std::nullopt;
}

Column& FindFeature(std::vector<Column>& columns, const std::string& wanted) {
  auto found = std::ranges::find(columns, Lowered(wanted), &Column::name);
  if (found == columns.end()) {
    const std::optional<size_t> position = PositionOf(wanted, columns.size());
    if (!position) throw InvalidArgument(fmt::format("there is no column {}", Excerpt(wanted)));
    found = columns.begin() + static_cast<std::ptrdiff_t>(*position);
  }
  if (found->kind == Kind::kLabel) {
    throw InvalidArgument(fmt::format("column {} is the label", Excerpt(wanted)));
  }
  return *found;
}

std::unique_ptr<RowParser> MakeParser(char separator, std::vector<Column> columns, bool has_header,
                                      const ColumnOptions& options) {
  for (const std::string& name : options.keep) FindFeature(columns, name).kept = true;
  for (const std::string& name : options.multi) FindFeature(columns, name).kind = Kind::kMulti;
  for (const std::string& name : options.number) FindFeature(columns, name).kind = Kind::kNumber;
  for (const std::string& name : options.category)
    FindFeature(columns, name).kind = Kind::kCategory;
  for (const std::string& name : options.ignore) FindFeature(columns, name).kind = Kind::kIgnored;
  return MakeTableParser(separator, std::move(columns), has_header);
}

// pandas names the columns of a bare table 0, 1, 2 and so on, perhaps after its index.
bool IsNumberedHeader(std::span<const std::string_view> cells) {
  const size_t width = cells.size();
  if (cells.front().empty()) cells = cells.subspan(1);
  for (size_t i = 0; i < cells.size(); ++i) {
    if (cells[i] != std::to_string(i)) return false;
  }
  return width > 2;
}

// Columns with no name, such as a data frame's index, are ignored.
std::vector<Column> ColumnsOf(const Cells& header, const std::string& label) {
  const std::optional<size_t> position =
      IsNumberedHeader(header) ? std::nullopt : PositionOf(label, header.size());
  std::vector<Column> columns;
  for (const std::string_view cell : header) {
    Column& column = columns.emplace_back(Column{Lowered(cell)});
    const bool named = label.empty() ? column.name == "label" || column.name == "click"
                                     : column.name == Lowered(label);
    // A row of data must never pass for the header.
    const bool is_label =
        position ? position == columns.size() - 1 && !ParseNumber(cell) && !ParseLabel(cell)
                 : named && (!ParseLabel(cell) || IsNumberedHeader(header));
    if (is_label) column.kind = Kind::kLabel;
    if (cell.empty()) column.kind = Kind::kIgnored;
  }
  while (!columns.empty() && columns.back().name.empty()) columns.pop_back();
  return columns;
}

}  // namespace

std::unique_ptr<RowParser> RecogniseCriteo(std::string_view line, const ColumnOptions& options) {
  if (!options.LabelMayComeFirst()) return nullptr;
  std::vector<Column> columns{{"label", Kind::kLabel}};
  for (size_t i = 1; i <= kCriteoNumbers; ++i) {
    columns.push_back({fmt::format("i{}", i), Kind::kNumber, true});
  }
  for (size_t i = 1; i <= kCriteoCategories; ++i) {
    columns.push_back({fmt::format("c{}", i), Kind::kCategory, true});
  }
  Cells cells;
  for (const char separator : kSeparators) {
    if (!SplitCells(line, separator, cells)) continue;
    while (cells.size() > columns.size() && cells.back().empty()) cells.pop_back();
    if (cells.size() == columns.size() && ParseLabel(cells.front())) {
      return MakeParser(separator, std::move(columns), false, options);
    }
  }
  return nullptr;
}

std::unique_ptr<RowParser> RecogniseHeader(std::string_view line, std::string_view next_line,
                                           const ColumnOptions& options) {
  const bool by_number = ParseNumber(options.label).has_value();
  if (!by_number && ParseLabel(options.label)) {
    throw InvalidArgument("--label takes a column's name or number, not a value in it");
  }
  Cells cells;
  for (const char separator : kSeparators) {
    if (!SplitCells(line, separator, cells)) continue;
    std::vector<Column> columns = ColumnsOf(cells, options.label);
    const auto labels = std::ranges::count(columns, Kind::kLabel, &Column::kind);
    if (labels == 0 || columns.size() < 2) continue;
    if (separator == ' ' || by_number) {
      const size_t width = cells.size();
      if (!SplitCells(next_line, separator, cells) || cells.size() < columns.size() ||
          cells.size() > width)
        continue;
    }
    if (labels > 1) {
      throw InvalidArgument("more than one column could be the label: name one with --label");
    }
    return MakeParser(separator, std::move(columns), true, options);
  }
  return nullptr;
}

std::unique_ptr<RowParser> RecogniseBareTable(std::string_view line, const ColumnOptions& options) {
  Cells cells;
  for (const char separator : kSeparators) {
    if (!SplitCells(line, separator, cells) || cells.size() < 2) continue;
    const std::optional<size_t> label = PositionOf(options.label, cells.size());
    if (!label || !ParseLabel(cells[*label])) continue;
    std::vector<Column> columns(cells.size());
    for (size_t i = 0; i < columns.size(); ++i) columns[i].name = std::to_string(i);
    columns[*label].kind = Kind::kLabel;
    return MakeParser(separator, std::move(columns), false, options);
  }
  return nullptr;
}

}  // namespace paceline

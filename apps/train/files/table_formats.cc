// Tells a table's separator and columns from its first lines.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "apps/train/files/continuity.h"
#include "apps/train/files/criteo.h"
#include "apps/train/files/row_parser.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using Kind = Column::Kind;
using Columns = std::vector<Column>;
using Row = std::vector<std::string>;  // In lower case.

constexpr std::string_view kSeparators = "\t,;| ";

Row Split(std::string_view line, char separator) {
  Cells cells;
  std::string storage;
  SplitCells(line, separator, cells, storage);
  Row row(cells.size());
  std::ranges::transform(cells, row.begin(), Lowered);
  return row;
}

std::optional<size_t> PositionOf(const std::string& column, size_t width) {
  size_t at = 0;
  return absl::SimpleAtoi(column, &at) && at < width ? std::optional(at) : std::nullopt;
}

Column& FindFeature(Columns& columns, const std::string& wanted) {
  const auto named = std::ranges::find(columns, Lowered(wanted), &Column::name);
  const std::optional<size_t> at =
      named == columns.end() ? PositionOf(wanted, columns.size()) : named - columns.begin();
  if (!at) throw InvalidArgument(fmt::format("there is no column {}", Excerpt(wanted)));
  if (columns[*at].kind != Kind::kLabel) return columns[*at];
  throw InvalidArgument(fmt::format("column {} is the label", Excerpt(wanted)));
}

// pandas names the columns of a bare table 0, 1, 2 and so on, perhaps after its index.
bool IsNumberedHeader(const Row& row) {
  for (size_t first = row.size() > 2 && row[0].empty() ? 1 : 0, i = first; i < row.size(); ++i) {
    if (row[i] != std::to_string(i - first)) return false;
  }
  return row.size() > 2;
}

// What a column holds below the first line, in rows that are as wide as that and no copy of it.
std::set<std::string> ValuesBelow(Lines lines, char separator, size_t column) {
  const Row first = Split(lines.front(), separator);
  std::set<std::string> values;
  for (const std::string& line : lines.subspan(1)) {
    const Row row = Split(line, separator);
    if (row.size() == first.size() && row != first) values.insert(row[column]);
  }
  return values;
}

bool AreUsualLabels(const std::set<std::string>& values) {
  return std::ranges::all_of(values, [](const auto& each) { return UsualLabel(each).has_value(); });
}

// Whether `row` is a header with the label in that column. A row of data must never pass for one.
bool HeadsTheLabel(Lines lines, char separator, const Row& row, size_t column,
                   const std::string& label) {
  const std::string& name = row[column];
  const bool named = label.empty() ? name == "label" || name == "click" : name == label;
  if (IsNumberedHeader(row)) return named;
  const std::optional<size_t> at = PositionOf(label, row.size());
  if (at ? at != column : !named) return false;
  if (at && separator == ',' && Has(name, ';')) return false;  // A row, cut at decimal commas.
  const std::set<std::string> below = ValuesBelow(lines, separator, column);
  if (UsualLabel(name) || below.contains(name)) return false;
  if (!below.empty() && AreUsualLabels(below)) return !at || !ParseNumber(name);
  // A row of data that is cut at another mark than its separator has too many classes below it.
  const auto shows_label = [&](char other) {
    const Row cells = Split(lines.front(), other);
    return column < cells.size() && UsualLabel(cells[column]);
  };
  if (at && below.size() > 2 && !ParseSavedNumber(name, ',') &&
      std::ranges::any_of(kSeparators, shows_label)) {
    return false;
  }
  // With just one word below it, the cell may be the other class.
  if (at)
    return !ParseNumber(name) && !below.empty() &&
           (below.size() > 1 || ParseNumber(*below.begin()));
  // "click" may be a category, in a row that has its label at one end.
  return !label.empty() || !(UsualLabel(row.front()) || UsualLabel(row.back()));
}

// How far the first lines bear a layout out. Tabs are never a cell's text, and spaces often are.
auto Evidence(Lines lines, const TableLayout& layout, const ColumnOptions& options) {
  const char separator = layout.separator;
  const Columns& columns = layout.columns;
  const auto wide = std::ranges::count_if(lines, [&](const std::string& line) {
    return Split(line, layout.separator).size() == layout.columns.size();
  });
  const size_t label = std::ranges::find(columns, Kind::kLabel, &Column::kind) - columns.begin();
  std::set<std::string> labels;
  if (label < columns.size() && !options.scoring) {
    labels = ValuesBelow(lines, separator, label);
    labels.insert(Split(lines.front(), separator)[label]);
  }
  // A file with decimal commas may follow one that commas separated.
  static const std::regex no_decimal_mark(R"((^|\D),|,(\D|$))");
  const bool as_trained = separator == options.trained.separator &&
                          (separator != ',' || std::regex_search(lines.front(), no_decimal_mark));
  return std::tuple(wide, as_trained, labels.size() <= 2, separator == '\t', separator != ' ',
                    labels.size() == 2);
}

// Tries each separator, with which `describe` may fill in the layout's columns and return true.
// A header settles it. Otherwise a table may fit several, as 0,63;ad;1 does.
template <typename Describe>
std::optional<TableLayout> FindLayout(Lines lines, const ColumnOptions& options,
                                      Describe describe) {
  std::vector<TableLayout> fits;
  for (const char separator : kSeparators) {
    TableLayout layout{separator};
    if (!describe(Split(lines.front(), separator), layout)) continue;
    if (layout.has_header) return layout;
    fits.push_back(std::move(layout));
  }
  if (fits.size() < 2) return fits.empty() ? std::nullopt : std::optional(fits.front());
  const auto evidence = [&](const TableLayout& each) { return Evidence(lines, each, options); };
  std::ranges::stable_sort(fits, std::greater(), evidence);
  if (evidence(fits[0]) > evidence(fits[1])) return fits.front();
  throw InvalidArgument(fmt::format(
      "the cells could be separated by {} or by {}: add a header line that names the columns{}",
      Excerpt({&fits[0].separator, 1}), Excerpt({&fits[1].separator, 1}),
      options.scoring ? " 0, 1, 2 and so on" : ""));
}

template <typename Describe>
std::unique_ptr<RowParser> Recognise(Lines lines, const ColumnOptions& options, Describe describe) {
  std::optional<TableLayout> layout = FindLayout(lines, options, describe);
  if (!layout) return nullptr;
  for (const std::string& name : options.keep) FindFeature(layout->columns, name).kept = true;
  for (const auto& [names, kind] : {std::pair(&options.multi, Kind::kMulti),
                                    {&options.number, Kind::kNumber},
                                    {&options.category, Kind::kCategory},
                                    {&options.weight, Kind::kWeight},
                                    {&options.ignore, Kind::kIgnored}}) {
    for (const std::string& name : *names) FindFeature(layout->columns, name).kind = kind;
  }
  const auto settled = options.earlier.decimal_marks.find(layout->separator);
  if (settled != options.earlier.decimal_marks.end()) layout->decimal_mark = settled->second;
  if (layout->separator == options.trained.separator)
    layout->decimal_mark = options.trained.decimal_mark;
  ReadAsBefore(options, *layout);
  layout->has_line_ends = options.trained.has_line_ends;
  return MakeTableParser(*std::move(layout), lines, options);
}

// Whether the lines are rows of one width that start as 0,63;... does, with a decimal comma.
bool MayStartWithDecimalCommas(Lines lines) {
  static const std::regex start(R"(^-?\d+,\d+([;|\t]))");
  std::set<size_t> widths;
  for (const std::string& line : lines) {
    if (line.empty()) continue;
    const std::string head = line.substr(0, 40);
    std::smatch match;
    if (!std::regex_search(head, match, start)) return false;
    widths.insert(Split(line, *match[1].first).size());
  }
  return widths.size() == 1;
}

// Whether each line starts as 0,12|57|1 does, and has no further decimal comma.
bool StartWithListsOfIds(Lines lines) {
  return std::ranges::all_of(lines, [](const std::string& line) {
    const Row row = Split(line, ',');
    if (row.size() < 2) return true;
    const bool ends = row.size() == 2 || row[2].find_first_of("0123456789") != 0;
    return ends && row[1].find_first_not_of("0123456789;|") == std::string::npos;
  });
}

Columns Without(Columns columns, Kind kind) {
  std::erase_if(columns, [&](const Column& each) { return each.kind == kind; });
  return columns;
}

// Of a model's columns in a table with no header, which may lack the label, the weight or both.
Columns PresentColumns(Lines lines, char separator, const ColumnOptions& options) {
  const Columns& trained = options.trained.columns;
  const Row first = Split(lines.front(), separator);
  if (first.size() >= trained.size()) return trained;
  const Columns weighted = Without(trained, Kind::kLabel);
  const Columns labelled = Without(trained, Kind::kWeight);
  if (first.size() != labelled.size()) return Without(weighted, Kind::kWeight);
  const auto values_of = [&](const Columns& columns, Kind kind) {
    const size_t at = std::ranges::find(columns, kind, &Column::kind) - columns.begin();
    std::set<std::string> values = ValuesBelow(lines, separator, at);
    values.insert(first[at]);
    return std::pair(at, values);
  };
  const auto [label_at, labels] = values_of(labelled, Kind::kLabel);
  const auto [weight_at, weights] = values_of(weighted, Kind::kWeight);
  const bool may_be_weighted = std::ranges::all_of(weights, [](const std::string& cell) {
    return IsMissing(cell) || ParseSavedNumber(cell, ',') || ParseSavedNumber(cell, '.');
  });
  const bool may_be_labelled =
      labels.size() <= 2 && std::ranges::all_of(labels, [&](const std::string& cell) {
        const bool is_placeholder = cell == "?" || (labels.size() == 1 && lines.size() > 2);
        return is_placeholder || IsMissing(cell) || Labels("", options.known_labels).MayBe(cell);
      });
  if (label_at == weight_at || may_be_weighted != may_be_labelled)
    return may_be_weighted ? weighted : labelled;
  throw InvalidArgument(
      "a column is missing, which could be the label or the weight: give both, or neither");
}

}  // namespace

std::unique_ptr<RowParser> RecogniseHeader(Lines lines, const ColumnOptions& options) {
  const std::string label = Lowered(options.label);
  if (!ParseNumber(label) && UsualLabel(label)) {
    throw InvalidArgument("--label takes a column's name or number, not a value in it");
  }
  return Recognise(lines, options, [&](const Row& row, TableLayout& layout) {
    const char separator = layout.separator;
    Columns& columns = layout.columns;
    for (size_t i = 0; i < row.size(); ++i) {
      // Columns with no name, such as a data frame's index, are ignored.
      columns.push_back({row[i], row[i].empty() ? Kind::kIgnored : Kind::kAny});
      if (HeadsTheLabel(lines, separator, row, i, label)) columns[i].kind = Kind::kLabel;
    }
    while (!columns.empty() && columns.back().name.empty()) columns.pop_back();
    const auto labels = std::ranges::count(columns, Kind::kLabel, &Column::kind);
    if (labels == 0 || columns.size() < 2) return false;
    if (separator == ' ' || ParseNumber(label)) {  // It may be a title.
      const size_t next = lines.size() > 1 ? Split(lines[1], separator).size() : 0;
      if (next < columns.size() || next > row.size()) return false;
    }
    if (labels > 1)
      throw InvalidArgument("more than one column could be the label: name one with --label");
    return layout.has_header = true;
  });
}

std::unique_ptr<RowParser> RecogniseCriteo(Lines head, size_t first, const ColumnOptions& options) {
  return Recognise(head.subspan(first), options, [&](Row row, TableLayout& layout) {
    while (row.size() > kCriteoColumns && row.back().empty()) row.pop_back();
    layout.columns = CriteoColumns();
    return row.size() == kCriteoColumns && UsualLabel(row[0]) &&
           IsCriteos(head, layout.separator, options);
  });
}

std::unique_ptr<RowParser> RecogniseBareTable(Lines lines, const ColumnOptions& options) {
  return Recognise(lines, options, [&](const Row& row, TableLayout& layout) {
    const auto may_be_label = [&](size_t column) {
      return UsualLabel(row[column]) &&
             AreUsualLabels(ValuesBelow(lines, layout.separator, column));
    };
    if (row.size() < 2) return false;
    if (options.label.empty() && layout.separator == ',' && MayStartWithDecimalCommas(lines)) {
      if (!may_be_label(0) || !StartWithListsOfIds(lines)) return false;
      throw InvalidArgument(
          "each line starts with a label and a list, or else with a number that has a decimal "
          "comma: add a header line that names the columns");
    }
    std::optional<size_t> at = PositionOf(options.label, row.size());
    if (options.label.empty() && may_be_label(0) != may_be_label(row.size() - 1))
      at = may_be_label(0) ? 0 : row.size() - 1;
    // Words separated by spaces may be a title, unless the next line has as many.
    const bool alike = lines.size() == 1 || Split(lines[1], layout.separator).size() == row.size();
    if (!at || !(alike || (layout.separator != ' ' && UsualLabel(row[*at])))) return false;
    for (size_t i = 0; i < row.size(); ++i) layout.columns.push_back({std::to_string(i)});
    layout.columns[*at].kind = Kind::kLabel;
    return true;
  });
}

std::unique_ptr<RowParser> RecogniseTrained(Lines lines, const ColumnOptions& options) {
  const Columns& trained = options.trained.columns;
  return Recognise(lines, options, [&](const Row& row, TableLayout& layout) {
    const char separator = layout.separator;
    Columns& columns = layout.columns;
    const auto is_named = [&](const Column& each) {
      return std::ranges::count(row, each.name) > 0;
    };
    // Names may be numbers, as pandas gives them.
    const bool names_all = std::ranges::all_of(
        trained, [&](const Column& each) { return !each.IsFeature() || is_named(each); });
    layout.has_header = IsNumberedHeader(row) || (names_all && options.trained.has_header) ||
                        std::ranges::any_of(trained, [&](const Column& each) {
                          return (each.IsFeature() || names_all) && !ParseNumber(each.name) &&
                                 !each.name.empty() && is_named(each);
                        });
    if (!layout.has_header) {
      // Width alone tells too little, unless the model's columns had no names either.
      if (!ParseNumber(trained.back().name) && trained.back().name != "c26") return false;
      columns = PresentColumns(lines, separator, options);
      return columns.size() == row.size() && (row.size() > 1 || !Has(row[0], ','));
    }
    // Columns of one name, as a join gives them, go by their order.
    Columns unmatched = trained;
    for (const std::string& name : row) {
      const auto known = std::ranges::find(unmatched, name, &Column::name);
      columns.push_back(known == unmatched.end() ? Column{name, Kind::kIgnored} : *known);
      if (known != unmatched.end()) unmatched.erase(known);
    }
    for (const Column& column : unmatched) {
      if (!column.IsFeature()) continue;
      throw InvalidArgument(fmt::format("the model needs the column {}", Excerpt(column.name)));
    }
    return true;
  });
}

}  // namespace paceline

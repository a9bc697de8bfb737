// Formats with one cell a column: Criteo's, and any table with a header.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/hash.h"
#include "paceline/errors.h"
#include "train/files/cells.h"
#include "train/files/row_parser.h"
#include "train/files/saved_number.h"

namespace paceline {
namespace {

constexpr std::string_view kSeparators = "\t,;| ";
constexpr size_t kCriteoNumbers = 13;
constexpr size_t kCriteoCategories = 26;
// Below 1, since as an id an amount is mostly noise.
constexpr float kPossibleIdValue = 0.5;

struct Column {
  enum class Kind : uint8_t { kIgnored, kLabel, kNumber, kCategory, kAny };

  Column(std::string name, Kind kind) : name(std::move(name)), kind(kind) {}

  std::string name;  // In lower case.
  Kind kind;
  uint64_t seed = HashOf(name);
  bool has_numbers = false;
  std::string odd_cell;  // The first that resembles a number, but is none.
  bool doubted = false;
};

std::string Lowered(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

// Numbers of about the same size share a key. Past 2 these are the usual buckets for Criteo's data.
uint64_t BucketKey(const Column& column, double number) {
  const double size = std::abs(number);
  const double bucket = size > 2 ? 5 + std::pow(std::log(size), 2) : 4 * std::log2(size);
  const auto index = static_cast<int64_t>(std::floor(bucket));
  return Mix(column.seed + static_cast<uint64_t>(2 * index + (number < 0 ? 1 : 0)));
}

class TableParser final : public RowParser {
 public:
  TableParser(char separator, std::vector<Column> columns)
      : separator_(separator), columns_(std::move(columns)) {}

  void Preview(std::string_view line) override {
    SplitCells(line, separator_, cells_);
    for (const std::string_view cell : cells_) {
      shows_points_ = shows_points_ || ShowsDecimalMark(cell, '.');
      shows_commas_ = shows_commas_ || ShowsDecimalMark(cell, ',');
    }
  }

  Outcome Parse(std::string_view line, ParsedRow& row) override {
    if (!SplitCells(line, separator_, cells_)) return Outcome::kQuoteStillOpen;
    if (std::ranges::all_of(cells_, &std::string_view::empty)) return Outcome::kNoRow;
    while (cells_.size() > columns_.size() && cells_.back().empty()) cells_.pop_back();
    if (cells_.size() != columns_.size()) {
      if (IsComment(line)) return Outcome::kNoRow;
      throw InvalidArgument(fmt::format("expected {} columns separated by {}, but found {}",
                                        columns_.size(), Excerpt({&separator_, 1}), cells_.size()));
    }
    if (RepeatsHeader()) return Outcome::kNoRow;
    row.features.clear();
    for (size_t i = 0; i < columns_.size(); ++i) AddCell(columns_[i], cells_[i], row);
    return Outcome::kRow;
  }

 private:
  // If in doubt: spreadsheets that separate with semicolons write decimal commas.
  char DecimalMark() const {
    return (shows_points_ == shows_commas_ ? separator_ == ';' : shows_commas_) ? ',' : '.';
  }

  // The header itself, also where files were joined.
  bool RepeatsHeader() const {
    return std::ranges::equal(cells_, columns_, [](std::string_view cell, const Column& column) {
      return cell.size() == column.name.size() && Lowered(cell) == column.name;
    });
  }

  void AddCell(Column& column, std::string_view cell, ParsedRow& row) const {
    if (column.kind == Column::Kind::kIgnored) return;
    const auto number = column.kind == Column::Kind::kCategory
                            ? std::nullopt
                            : ParseSavedNumber(cell, DecimalMark());
    if (column.kind == Column::Kind::kAny)
      WatchForOddNumbers(column, cell, number.has_value(), row);
    if (column.kind == Column::Kind::kLabel) {
      row.label = RequireLabel(number == 0.0 ? "0" : number == 1.0 ? "1" : cell);
    } else if (number) {
      AddNumber(column, cell, *number, row);
    } else if (column.kind == Column::Kind::kNumber && !cell.empty()) {
      throw InvalidArgument(fmt::format("column {} holds {}, but must hold a number or nothing",
                                        &column - columns_.data() + 1, Excerpt(cell)));
    } else {
      row.features.push_back({.key = HashOf(cell, column.seed)});
    }
  }

  // Not an error, since postal codes and the like are written so.
  static void WatchForOddNumbers(Column& column, std::string_view cell, bool is_number,
                                 ParsedRow& row) {
    column.has_numbers = column.has_numbers || is_number;
    if (!is_number && column.odd_cell.empty() && ResemblesNumber(cell)) column.odd_cell = cell;
    if (!column.has_numbers || column.odd_cell.empty() || column.doubted || !row.doubt.empty())
      return;
    column.doubted = true;
    row.doubt = fmt::format("column {} holds numbers, but {} is not one, and is read as a category",
                            Excerpt(column.name), Excerpt(column.odd_cell));
  }

  // Zero is the baseline, which keeps one-hot tables sparse. Nothing says whether a whole number
  // under a header is an amount or an id, so it counts as both.
  static void AddNumber(const Column& column, std::string_view cell, double number,
                        ParsedRow& row) {
    if (number == 0) return;
    row.features.push_back({.key = BucketKey(column, number)});
    if (column.kind == Column::Kind::kAny && std::abs(number) > 2 && number == std::floor(number)) {
      const bool exact = std::abs(number) < 0x1p53;
      const uint64_t key =
          exact ? Mix(column.seed ^ std::bit_cast<uint64_t>(number)) : HashOf(cell, column.seed);
      row.features.push_back({.key = key, .value = kPossibleIdValue});
    }
  }

  char separator_;
  bool shows_points_ = false;
  bool shows_commas_ = false;
  std::vector<Column> columns_;
  std::vector<std::string_view> cells_;
};

// Columns with no name, such as a data frame's index, are ignored.
std::vector<Column> ColumnsOf(std::span<const std::string_view> header, std::string_view label) {
  std::vector<Column> columns;
  for (const std::string_view cell : header) {
    Column& column = columns.emplace_back(Lowered(cell), Column::Kind::kAny);
    if (cell.empty()) column.kind = Column::Kind::kIgnored;
    if (label.empty() ? column.name == "label" || column.name == "click"
                      : column.name == Lowered(label)) {
      column.kind = Column::Kind::kLabel;
    }
  }
  while (!columns.empty() && columns.back().name.empty()) columns.pop_back();
  return columns;
}

}  // namespace

std::unique_ptr<RowParser> RecogniseCriteo(std::string_view line) {
  std::vector<Column> columns{{"label", Column::Kind::kLabel}};
  for (size_t i = 1; i <= kCriteoNumbers; ++i) {
    columns.emplace_back(fmt::format("i{}", i), Column::Kind::kNumber);
  }
  for (size_t i = 1; i <= kCriteoCategories; ++i) {
    columns.emplace_back(fmt::format("c{}", i), Column::Kind::kCategory);
  }
  std::vector<std::string_view> cells;
  for (const char separator : kSeparators) {
    if (!SplitCells(line, separator, cells)) continue;
    while (cells.size() > columns.size() && cells.back().empty()) cells.pop_back();
    if (cells.size() == columns.size() && ParseLabel(cells.front())) {
      return std::make_unique<TableParser>(separator, std::move(columns));
    }
  }
  return nullptr;
}

std::unique_ptr<RowParser> RecogniseHeader(std::string_view line, std::string_view next_line,
                                           std::string_view label) {
  std::vector<std::string_view> cells;
  for (const char separator : kSeparators) {
    if (!SplitCells(line, separator, cells)) continue;
    std::vector<Column> columns = ColumnsOf(cells, label);
    const auto labels = std::ranges::count(columns, Column::Kind::kLabel, &Column::kind);
    if (labels == 0 || columns.size() < 2) continue;
    if (separator == ' ' &&
        !(SplitCells(next_line, ' ', cells) && cells.size() == columns.size())) {
      continue;
    }
    if (labels > 1) {
      throw InvalidArgument("more than one column could be the label: name one with --label");
    }
    return std::make_unique<TableParser>(separator, std::move(columns));
  }
  return nullptr;
}

}  // namespace paceline

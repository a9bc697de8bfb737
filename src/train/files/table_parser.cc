#include "train/files/table_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/hash.h"
#include "paceline/errors.h"
#include "train/files/cells.h"
#include "train/files/lists.h"
#include "train/files/outcome_evidence.h"
#include "train/files/saved_number.h"

namespace paceline {
namespace {

// Below 1, since as an id an amount is mostly noise.
constexpr float kPossibleIdValue = 0.5;

// A column, and what its cells have shown so far.
struct WatchedColumn : Column {
  uint64_t seed = HashOf(name);
  bool has_numbers = false;
  std::string odd_cell;  // The first that resembles a number, but is none.
  bool doubted = false;
  bool is_set = false;  // In the present row.
  bool read_comma_as_mark = false;
  CommaEvidence commas;
  OutcomeEvidence outcome;
};

bool IsUnset(std::string_view cell) {
  constexpr size_t kLongest = 5;
  if (cell.size() > kLongest) return false;
  const std::string word = Lowered(cell);
  return word.empty() || word == "false" || word == "no" || word == "na" || word == "nan" ||
         word == "null" || word == "none" || word == "\\n";
}

// Numbers of about the same size share a key. Past 2 these are the usual buckets for Criteo's data.
uint64_t BucketKey(const WatchedColumn& column, double number) {
  const double size = std::abs(number);
  const double bucket = size > 2 ? 5 + std::pow(std::log(size), 2) : 4 * std::log2(size);
  const auto index = static_cast<int64_t>(std::floor(bucket));
  return Mix(column.seed + static_cast<uint64_t>(2 * index + (number < 0 ? 1 : 0)));
}

class TableParser final : public RowParser {
 public:
  TableParser(char separator, std::vector<Column> columns, bool has_header)
      : separator_(separator), has_header_(has_header) {
    for (Column& column : columns) columns_.push_back({std::move(column)});
  }

  void Preview(std::span<const std::string_view> lines) override {
    const auto for_each_cell = [&](const auto& look) {
      for (const std::string_view line : lines) {
        SplitCells(line, separator_, cells_);
        for (size_t i = 0; i < std::min(cells_.size(), columns_.size()); ++i) {
          look(columns_[i], cells_[i]);
        }
      }
    };
    for_each_cell([](WatchedColumn& column, std::string_view cell) { column.commas.Add(cell); });
    for_each_cell([this](const WatchedColumn& column, std::string_view cell) {
      if (!MayHoldNumbers(column) || HoldsCommaLists(column)) return;
      shows_points_ = shows_points_ || ShowsDecimalMark(cell, '.');
      shows_commas_ = shows_commas_ || ShowsDecimalMark(cell, ',');
    });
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
    if (has_header_ && RepeatsHeader()) return Outcome::kNoRow;
    row.features.clear();
    for (size_t i = 0; i < columns_.size(); ++i) AddCell(columns_[i], cells_[i], row);
    for (WatchedColumn& column : columns_) column.outcome.Add(column.is_set, row.label == 1);
    return Outcome::kRow;
  }

  void Finish() const override {
    for (const WatchedColumn& column : columns_) {
      const std::string name = Excerpt(column.name);
      if (column.kind == Kind::kAny && column.read_comma_as_mark) {
        const CommaEvidence& commas = column.commas;
        const std::string_view cell = commas.list().empty() ? commas.doubt() : commas.list();
        if (!cell.empty()) {
          throw InvalidArgument(fmt::format(
              "column {0} holds {1}, so its commas may separate values or belong to numbers: "
              "pass --multi {0} or --number {0}",
              name, Excerpt(cell)));
        }
      }
      if (!column.kept && column.outcome.IsOutcome()) {
        throw InvalidArgument(fmt::format(
            "column {0} gives the label away, as a second outcome does: pass --ignore {0}, or "
            "--keep {0} if it is known before the click",
            name));
      }
    }
  }

 private:
  using Kind = Column::Kind;

  static bool MayHoldNumbers(const Column& column) {
    return column.kind == Kind::kAny || column.kind == Kind::kNumber || column.kind == Kind::kLabel;
  }

  static bool HoldsCommaLists(const WatchedColumn& column) {
    return column.kind == Kind::kAny && !column.commas.list().empty();
  }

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

  void AddCell(WatchedColumn& column, std::string_view cell, ParsedRow& row) {
    if (column.kind == Kind::kIgnored) return;
    const bool has_comma = column.kind == Kind::kAny && cell.find(',') != std::string_view::npos;
    if (has_comma) column.commas.Add(cell);
    std::optional<double> number;
    if (MayHoldNumbers(column) && !(has_comma && HoldsCommaLists(column))) {
      number = ParseSavedNumber(cell, DecimalMark());
    }
    if (column.kind == Kind::kLabel) {
      row.label = RequireLabel(number == 0.0 ? "0" : number == 1.0 ? "1" : cell);
      return;
    }
    column.is_set = number ? *number != 0 : !IsUnset(cell);
    if (!number && AddList(column, cell, row)) return;
    if (column.kind == Kind::kAny) WatchForOddNumbers(column, cell, number.has_value(), row);
    if (number) {
      column.read_comma_as_mark = column.read_comma_as_mark || has_comma;
      AddNumber(column, cell, *number, row);
    } else if (column.kind == Kind::kNumber && !cell.empty()) {
      throw InvalidArgument(fmt::format("column {} holds {}, but must hold a number or nothing",
                                        Excerpt(column.name), Excerpt(cell)));
    } else {
      row.features.push_back({.key = HashOf(cell, column.seed)});
    }
  }

  // Each value counts as it would alone in the cell.
  bool AddList(const WatchedColumn& column, std::string_view cell, ParsedRow& row) {
    if (column.kind != Kind::kAny && column.kind != Kind::kMulti) return false;
    SplitList(cell, column.kind == Kind::kMulti, values_);
    for (const std::string_view value : values_) {
      const auto number = column.kind == Kind::kAny ? ParseNumber(value) : std::nullopt;
      if (number) {
        AddNumber(column, value, *number, row);
      } else {
        row.features.push_back({.key = HashOf(value, column.seed)});
      }
    }
    return !values_.empty();
  }

  // Not an error, since postal codes and the like are written so.
  static void WatchForOddNumbers(WatchedColumn& column, std::string_view cell, bool is_number,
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
  static void AddNumber(const WatchedColumn& column, std::string_view cell, double number,
                        ParsedRow& row) {
    if (number == 0) return;
    row.features.push_back({.key = BucketKey(column, number)});
    if (column.kind == Kind::kAny && std::abs(number) > 2 && number == std::floor(number)) {
      const bool exact = std::abs(number) < 0x1p53;
      const uint64_t key =
          exact ? Mix(column.seed ^ std::bit_cast<uint64_t>(number)) : HashOf(cell, column.seed);
      row.features.push_back({.key = key, .value = kPossibleIdValue});
    }
  }

  char separator_;
  bool has_header_;
  bool shows_points_ = false;
  bool shows_commas_ = false;
  std::vector<WatchedColumn> columns_;
  std::vector<std::string_view> cells_;
  std::vector<std::string_view> values_;
};

}  // namespace

std::unique_ptr<RowParser> MakeTableParser(char separator, std::vector<Column> columns,
                                           bool has_header) {
  return std::make_unique<TableParser>(separator, std::move(columns), has_header);
}

}  // namespace paceline

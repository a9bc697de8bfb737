// Reads the rows of a format with one cell a column.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "apps/train/files/column_evidence.h"
#include "apps/train/files/commented_header.h"
#include "apps/train/files/row_parser.h"
#include "apps/train/files/stray_lines.h"
#include "apps/train/files/unknown_header.h"
#include "core/base/hash.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using Kind = Column::Kind;
using Names = Column::Names;
using Spaces = Column::Spaces;

// Below 1, since as an id an amount is mostly noise.
constexpr float kPossibleIdValue = 0.5;
constexpr size_t kMostNamesToCheck = 10'000;

// A column, and what its cells have shown so far.
struct WatchedColumn : Column {
  uint64_t seed = HashOf(name);
  std::string odd_cell;  // The first that has digits and no letters, but is no number.
  bool has_numbers = false, doubted = false;
  bool read_comma_as_mark = false;
  bool has_pairs = false, has_points = false;
  std::string point_giver;  // The column on whose stray points alone its own would be decimal.
  bool was_of_numbers = comma_numbers;       // In the model's earlier data.
  bool was_of_lists = comma_lists;           // Likewise.
  bool is_set = false;                       // In the present row.
  bool joined_digits = false;                // It has read a cell such as 108 136 as a number.
  bool is_new = names == Names::kUnsettled;  // No earlier data has had it.
  CommaEvidence commas;
  SpaceEvidence spaced;
  OutcomeEvidence outcome;

  // Whether a value that looks like a number is keyed as one, and as an id.
  bool IsUntyped() const {
    return kind == Kind::kAny || (kind == Kind::kMulti && single_kind == Kind::kAny);
  }

  Spacing SpacingOf(bool words) const { return {words, names == Names::kAsWritten}; }

  uint64_t KeyOfName(std::string_view text) const {
    if (names == Names::kWithoutPointZero) text = WithoutPointZero(text);
    return HashOf(names == Names::kAsWritten ? text : UsualTruth(text), seed);
  }
};

// Zero is the baseline, which keeps one-hot tables sparse. Numbers of about the same size share a
// key; past 2 these are the usual buckets for Criteo's data. Nothing says whether a whole number in
// a column of any kind is an amount or an id, so it counts as both.
void AddNumber(const WatchedColumn& column, std::string_view cell, double number, ParsedRow& row) {
  if (number == 0) return;
  const double size = std::abs(number);
  const double bucket = size > 2 ? 5 + std::pow(std::log(size), 2) : 4 * std::log2(size);
  const int64_t index = 2 * static_cast<int64_t>(std::floor(bucket)) + (number < 0 ? 1 : 0);
  row.features.push_back({Mix(column.seed + static_cast<uint64_t>(index))});
  if (!column.IsUntyped() || size <= 2 || number != std::floor(number)) return;
  row.features.push_back({size < 0x1p53 ? Mix(column.seed ^ std::bit_cast<uint64_t>(number))
                                        : HashOf(cell, column.seed),
                          kPossibleIdValue});
}

// Not an error, since postal codes and the like are written so.
void WatchForOddNumbers(WatchedColumn& column, std::string_view cell, bool number, ParsedRow& row) {
  column.has_numbers = column.has_numbers || number;
  if (!number && column.odd_cell.empty() && std::ranges::none_of(cell, absl::ascii_isalpha) &&
      std::ranges::any_of(cell, absl::ascii_isdigit)) {
    column.odd_cell = cell;
  }
  if (!column.has_numbers || column.odd_cell.empty() || column.doubted || !row.doubt.empty())
    return;
  column.doubted = true;
  row.doubt = fmt::format("column {} holds numbers, but {} is not one, and is read as a category",
                          Excerpt(column.name), Excerpt(column.odd_cell));
}

void NoteSpaces(WatchedColumn& column, std::string_view cell) {
  if (column.kind != Kind::kAny || column.spaces == Spaces::kLists || !Has(cell, ' ')) return;
  column.spaced.Add(cell);
}

void SettleSpaces(WatchedColumn& column) {
  if (column.spaces == Spaces::kUnsettled && column.spaced.ReadsWellAsLists() &&
      !column.joined_digits)
    column.spaces = Spaces::kLists;
}

bool AreSpacedDigits(std::string_view cell) {
  return Has(cell, ' ') && HasOnly(cell, "0123456789 ");
}

// What the model has read as numbers is scored so, and trained so unless the file shows lists.
void RequireSpacedNumbers(const WatchedColumn& column, bool scoring) {
  if (!column.joined_digits || column.spaced.ReadsWellAsNumbers()) return;
  if (scoring && column.spaces != Spaces::kUnsettled) return;
  // Under --number, whole numbers would lose the weights that they have as ids.
  const bool has_weights = scoring || !column.is_new;
  if (has_weights && column.kept) return;
  if (column.spaces == Spaces::kNumbers && !column.spaced.shows_list()) return;
  throw InvalidArgument(fmt::format(
      "column {0} holds {1}, so its spaces may separate values or belong to numbers: pass --multi "
      "{0}, or {2} {0} for numbers",
      Excerpt(column.name), Excerpt(column.spaced.either()), has_weights ? "--keep" : "--number"));
}

// `name` is one value, in a cell or in a list. See RequireWholeNames in continuity.cc.
void NoteName(WatchedColumn& column, std::string_view name) {
  constexpr size_t kLongest = 64;
  if (column.kind != Kind::kAny && column.kind != Kind::kCategory) return;
  if (column.spaced_name.empty() && WouldSplit(name, column.SpacingOf(/*words=*/true)))
    column.spaced_name = name.substr(0, kLongest);
  if (column.kind == Kind::kCategory && column.marked_name.empty() &&
      WouldSplit(name, column.SpacingOf(/*words=*/false)))
    column.marked_name = name.substr(0, kLongest);
}

void NoteMultiKeys(WatchedColumn& column, std::span<const Feature> features) {
  if (!column.split_names || column.multi_keys.size() >= kMostNamesToCheck) return;
  for (const Feature& feature : features) column.multi_keys.insert(feature.key);
}

void NoteIfSplit(WatchedColumn& column, std::string_view name) {
  if (column.split_names && column.split_names->size() < kMostNamesToCheck &&
      WouldSplit(name, column.SpacingOf(/*words=*/true)))
    column.split_names->emplace(name);
}

[[noreturn]] void RefuseMark(const WatchedColumn& column, std::string_view cell) {
  throw InvalidArgument(fmt::format(
      "column {0} holds {1}, which depends on the decimal mark. The model's is a comma, and only "
      "column {2} shows points, as it did beside decimal commas. If it holds no amounts, pass "
      "--category {2}. If this file has decimal points, pass --keep {2}",
      Excerpt(column.name), Excerpt(cell), Excerpt(column.point_giver)));
}

// What some cells show of the decimal mark.
class MarkEvidence {
 public:
  // `usual` settles doubt.
  explicit MarkEvidence(char usual) : usual_(usual) {}

  void Add(const Column& column, std::string_view cell, char mark) {
    bool& is_shown = mark == '.' ? points_ : commas_;
    if (is_shown || !ShowsDecimalMark(cell, mark)) return;
    is_shown = true;
    if (mark != usual_)
      dissent_ = fmt::format("column {} holds {}", Excerpt(column.name), Excerpt(cell));
  }

  char usual() const { return usual_; }
  bool has_commas() const { return commas_; }
  bool is_clear() const { return points_ != commas_; }
  char mark() const {
    if (!is_clear()) return usual_;
    return commas_ ? ',' : '.';
  }
  // The first cell that shows the other mark than the usual, for a message.
  const std::string& dissent() const { return dissent_; }

 private:
  char usual_;
  bool points_ = false, commas_ = false;
  std::string dissent_;
};

class TableParser final : public RowParser {
 public:
  TableParser(TableLayout layout, Lines lines, const ColumnOptions& options)
      : separator_(layout.separator),
        has_header_(layout.has_header),
        has_line_ends_(layout.has_line_ends),
        stray_lines_(layout.columns, options.known_labels),
        unknown_header_(has_header_ || !options.scoring ? nullptr : options.knows),
        commented_header_(layout, lines.front(), options),
        earlier_mark_(layout.decimal_mark),
        marks_(UsualMark(layout)) {
    for (Column& column : layout.columns) columns_.push_back({std::move(column)});
    ForEachCell(lines, NoteCommas);
    const Lines rows = lines.subspan(has_header_ ? 1 : 0);
    ForEachCell(rows, NoteSpaces);
    SettleNames(rows, options.scoring);
    if (options.can_read_again) ReportListsShown();
    ChooseDecimalMark(lines, options.scoring);
    outvotes_model_ = OutvotesModel(options.trained);
    if (options.scoring) return;
    if (earlier_mark_ == ',' && decimal_mark_ == '.') DoubtStrayPoints(lines);
  }

  Outcome Parse(std::string_view line, Labels* labels, ParsedRow& row) override {
    if (IsComment(line) && columns_[0].kind == Kind::kLabel) return Skip(line);
    if (!SplitCells(line, separator_, cells_, storage_)) return Outcome::kQuoteStillOpen;
    if (Has(line, '\n')) NoteLineEnds(line);
    // With no label to miss, a row of empty cells is an example, and is owed its score.
    if (std::ranges::all_of(cells_, &std::string_view::empty) &&
        (labels != nullptr || cells_.size() != columns_.size())) {
      return Outcome::kNoRow;
    }
    while (cells_.size() > columns_.size() && cells_.back().empty()) cells_.pop_back();
    if (cells_.size() != columns_.size()) {
      if (IsComment(line)) return Skip(line);
      throw InvalidArgument(fmt::format("expected {} columns separated by {}, but found {}",
                                        columns_.size(), Excerpt({&separator_, 1}), cells_.size()));
    }
    // The header comes again where files were joined.
    if (has_header_ && std::ranges::equal(cells_, columns_, {}, Lowered, &Column::name))
      return Outcome::kNoRow;
    if (labels == nullptr) stray_lines_.Check(line, cells_);
    ReadCells(labels, row);
    if (labels == nullptr) RequireOwnReading();
    unknown_header_.Add(cells_, row.features);
    return Outcome::kRow;
  }

  bool WouldScore(std::string_view line) const override {
    return !has_header_ && !IsComment(line) && IsWideAsARow(line);
  }

  void NoteComment(std::string_view line) override { commented_header_.Add(line); }

  TableLayout Finish(const Labels* labels) const override {
    stray_lines_.Finish();
    unknown_header_.Finish();
    for (const WatchedColumn& column : columns_) {
      RequireSpacedNumbers(column, /*scoring=*/labels == nullptr);
      if (labels == nullptr) continue;
      if (column.read_comma_as_mark && !column.commas.doubt().empty()) {
        throw InvalidArgument(fmt::format(
            "column {0} holds {1}, so its commas may separate values or belong to numbers: "
            "pass --multi {0} or --number {0}",
            Excerpt(column.name), Excerpt(column.commas.doubt())));
      }
      if (!column.kept && column.outcome.IsOutcome(labels->Swapped())) {
        throw InvalidArgument(fmt::format(
            "column {0} gives the label away, as a second outcome does: pass --ignore {0}, or "
            "--keep {0} if it is known before the click",
            Excerpt(column.name)));
      }
    }
    std::vector<Column> columns;
    for (const WatchedColumn& column : columns_) {
      const bool may_be_guess = column.comma_guessed || !column.was_of_numbers;
      columns.emplace_back(column).comma_guessed =
          column.comma_numbers && may_be_guess && !column.commas.shows_number();
      // Among decimal points, a pair is a slip of the hand.
      if (column.has_pairs && !column.has_points) columns.back().comma_pairs = true;
      if (column.joined_digits) columns.back().spaces = Spaces::kNumbers;
      columns.back().commented_name = commented_header_.NameOf(columns.size() - 1);
    }
    return {separator_,    std::move(columns), has_header_,
            decimal_mark_, has_line_ends_,     needs_mark_};
  }

 private:
  void ForEachCell(Lines lines, const auto& look) {
    for (const std::string& line : lines) {
      SplitCells(line, separator_, cells_, storage_);
      for (size_t i = 0; i < std::min(cells_.size(), columns_.size()); ++i)
        look(columns_[i], cells_[i]);
    }
  }

  Outcome Skip(std::string_view comment) {
    NoteComment(comment);
    return Outcome::kNoRow;
  }

  // pandas writes all of a column's ids as 12.0 in a file in which one is missing. Only codes and
  // versions come both with and without a point, and then 12 and 12.0 may differ.
  void SettleNames(Lines rows, bool scoring) {
    std::map<const Column*, std::set<bool>> points;
    ForEachCell(rows, [&](const WatchedColumn& column, std::string_view cell) {
      if (ParseNumber(cell)) points[&column].insert(Has(cell, '.'));
    });
    for (WatchedColumn& column : columns_) {
      if (column.names != Names::kUnsettled) continue;
      column.names = points[&column].size() == 2 ? Names::kWithPointZero : Names::kWithoutPointZero;
      // The model is from before there were records.
      if (scoring) column.names = Names::kAsWritten;
    }
  }

  // Spreadsheets that separate with semicolons write decimal commas.
  static char UsualMark(const TableLayout& layout) {
    if (layout.decimal_mark != 0) return layout.decimal_mark;
    return layout.separator == ';' ? ',' : '.';
  }

  // Whether the first lines chose a mark that is neither the usual nor one that the model noted.
  bool OutvotesModel(const TableLayout& trained) const {
    const char learnt = earlier_mark_ != 0 ? earlier_mark_ : trained.decimal_mark;
    return learnt != 0 && decimal_mark_ != learnt && decimal_mark_ != marks_.usual();
  }

  bool HasStrayPoints(const WatchedColumn& column, bool scoring) const {
    return !column.was_of_numbers && earlier_mark_ == ',' &&
           (scoring ? column.stray_points : column.settled_stray_points);
  }

  void ChooseDecimalMark(Lines lines, bool scoring) {
    ForEachCell(lines, [&](const WatchedColumn& column, std::string_view cell) {
      if (!MayBeNumber(column, ",")) return;
      if (!HasStrayPoints(column, scoring)) marks_.Add(column, cell, '.');
      if (!column.comma_pairs || column.commas.shows_number()) marks_.Add(column, cell, ',');
    });
    decimal_mark_ = marks_.mark();
    needs_mark_ = marks_.is_clear();
    if (scoring || !marks_.has_commas() || decimal_mark_ != ',') return;
    ForEachCell(lines, [&](WatchedColumn& column, std::string_view cell) {
      if (!ShowsDecimalMark(cell, '.')) return;
      column.stray_points = true;
      if (earlier_mark_ == 0) column.settled_stray_points = true;
    });
  }

  // Scoring takes no such points for the mark. Nor may training simply do the same, since an
  // earlier run may have read this very file by them.
  void DoubtStrayPoints(Lines lines) {
    std::string giver;
    bool are_stray = true;
    ForEachCell(lines, [&](const WatchedColumn& column, std::string_view cell) {
      if (!MayBeNumber(column, ",") || !ShowsDecimalMark(cell, '.')) return;
      are_stray = are_stray && column.stray_points && !column.comma_numbers && !column.kept;
      if (!column.settled_stray_points) giver = column.name;
    });
    for (WatchedColumn& column : columns_) {
      if (are_stray && (!column.stray_points || column.comma_numbers)) column.point_giver = giver;
    }
  }

  // By the model and the present row alone.
  char MarkOfRow() const {
    MarkEvidence marks(marks_.usual());
    for (size_t i = 0; i < columns_.size(); ++i) {
      const WatchedColumn& column = columns_[i];
      if (!MayBeNumber(column, ",", column.was_of_lists)) continue;
      if (!HasStrayPoints(column, /*scoring=*/true)) marks.Add(column, cells_[i], '.');
      if (!column.comma_pairs) marks.Add(column, cells_[i], ',');
    }
    return marks.mark();
  }

  // Other rows may not outvote the model. Where they would, either reading may be right.
  void RequireOwnReading() const {
    const char own = outvotes_model_ ? MarkOfRow() : decimal_mark_;
    for (size_t i = 0; i < columns_.size(); ++i) {
      const WatchedColumn& column = columns_[i];
      const std::string_view cell = cells_[i];
      if (own == decimal_mark_ && column.comma_lists == column.was_of_lists) continue;
      if (!column.IsFeature() || !MayBeNumber(column, cell, column.was_of_lists)) continue;
      const bool is_list = !MayBeNumber(column, cell);
      const auto number = is_list ? std::nullopt : ParseSavedNumber(cell, decimal_mark_);
      if (number == ParseSavedNumber(cell, own)) continue;
      if (is_list) {
        throw InvalidArgument(fmt::format(
            "column {0} holds {1}, which may be a number or a list, since it also holds {2} and "
            "the model knows no such lists there: pass --multi {0}, or mend that cell",
            Excerpt(column.name), Excerpt(cell), Excerpt(column.commas.list())));
      }
      throw InvalidArgument(fmt::format(
          "column {0} holds {1}, which depends on the decimal mark. With this separator the model "
          "expects a {2}, but {3}: write every fraction with a {2}, and give a column of lists to "
          "--multi",
          Excerpt(column.name), Excerpt(cell), own == '.' ? "point" : "comma", marks_.dissent()));
    }
  }

  void ReportListsShown() const {
    std::vector<std::string> names;
    for (const WatchedColumn& column : columns_) {
      if (column.comma_guessed && column.commas.shows_list()) names.push_back(column.name);
    }
    if (!names.empty()) throw ListsShown(std::move(names));
  }

  void ReadCells(Labels* labels, ParsedRow& row) {
    for (size_t i = 0; i < columns_.size(); ++i) {
      WatchedColumn& column = columns_[i];
      const std::string_view cell = cells_[i] == "\\N" ? "" : cells_[i];
      NoteCommas(column, cell);
      NoteSpaces(column, cell);
      if (labels != nullptr) SettleSpaces(column);  // No score may depend on another row.
      const auto number =
          MayBeNumber(column, cell) ? ParseSavedNumber(cell, decimal_mark_) : std::nullopt;
      needs_mark_ = needs_mark_ || (MayBeNumber(column, cell) && DependsOnMark(cell));
      if (!column.point_giver.empty() && number && DependsOnMark(cell)) RefuseMark(column, cell);
      const size_t features_before = row.features.size();
      if (column.IsFeature()) AddFeatures(column, cell, number, row);
      if (!cell.empty()) NoteMultiKeys(column, std::span(row.features).subspan(features_before));
      if (column.kind == Kind::kLabel && labels_seen_.size() < 2) labels_seen_.emplace(cell);
      if (labels == nullptr) continue;
      if (column.kind == Kind::kLabel) row.clicked = labels->Sort(cell, number);
      if (column.kind == Kind::kWeight) row.weight = RequireWeight(cell, number);
    }
    for (WatchedColumn& column : columns_) column.outcome.Add(column.is_set, row.clicked);
  }

  bool IsWideAsARow(std::string_view line) const {
    return static_cast<size_t>(std::ranges::count(line, separator_)) + 1 == columns_.size();
  }

  void NoteLineEnds(std::string_view lines) {
    if (AreAllRows(lines)) {
      throw InvalidArgument(
          "a quoted cell begins here and spans lines that each look like a row of their own. If "
          "they are, remove the stray quote, or quote the whole cell and double the quote in it. "
          "If not, remove the cell's line ends");
    }
    has_line_ends_ = true;
  }

  // Whether each line is a row if its quotes are mere text, as in a file that quotes nothing.
  bool AreAllRows(std::string_view lines) const {
    const size_t label =
        std::ranges::find(columns_, Kind::kLabel, &Column::kind) - columns_.begin();
    const std::vector<std::string> rows =
        absl::StrSplit(std::string(lines), '\n', absl::SkipEmpty());
    return std::ranges::all_of(rows, [&](const std::string& row) {
      if (!IsWideAsARow(row)) return false;
      if (label == columns_.size()) return !has_line_ends_;
      const std::vector<std::string> cells = absl::StrSplit(row, separator_);
      const std::string cell(absl::StripAsciiWhitespace(cells[label]));
      return UsualLabel(cell) || labels_seen_.contains(cell);
    });
  }

  static void NoteCommas(WatchedColumn& column, std::string_view cell) {
    if (column.kind != Kind::kAny || column.comma_lists || !Has(cell, ',')) return;
    column.commas.Add(cell);
    column.comma_lists = column.commas.shows_list() && !column.was_of_numbers;
  }

  static bool DependsOnMark(std::string_view cell) {
    return (Has(cell, ',') || Has(cell, '.')) &&
           ParseSavedNumber(cell, ',') != ParseSavedNumber(cell, '.');
  }

  static bool MayBeNumber(const WatchedColumn& column, std::string_view cell) {
    return MayBeNumber(column, cell, column.comma_lists);
  }

  static bool MayBeNumber(const WatchedColumn& column, std::string_view cell, bool comma_lists) {
    if (column.kind == Kind::kMulti)
      return column.IsUntyped() && !Has(cell, ',') && !Has(cell, ' ');
    return column.kind != Kind::kIgnored && column.kind != Kind::kCategory &&
           !(comma_lists && Has(cell, ',')) &&
           !(column.kind == Kind::kAny && column.spaces == Spaces::kLists && AreSpacedDigits(cell));
  }

  void AddFeatures(WatchedColumn& column, std::string_view cell, std::optional<double> number,
                   ParsedRow& row) {
    const bool any = column.kind == Kind::kAny;
    const bool missing = !number && IsMissing(cell);
    column.is_set =
        number ? *number != 0 : !missing && (cell.size() > 5 || UsualLabel(cell) != 0.0);
    values_.clear();
    if (!number && (any || column.kind == Kind::kMulti))
      SplitList(cell, column.SpacingOf(!any), values_);
    NoteIfSplit(column, cell);
    // Each value of a list counts as it would alone in the cell.
    for (const std::string_view value : values_) {
      const std::optional<double> amount = column.IsUntyped() ? ParseNumber(value) : std::nullopt;
      amount ? AddNumber(column, value, *amount, row)
             : row.features.push_back({column.KeyOfName(value)});
      NoteName(column, value);
      NoteIfSplit(column, value);
    }
    if (any && values_.size() == 2 && decimal_mark_ == '.' && !column.comma_numbers &&
        HasOnly(cell, "0123456789,")) {
      column.has_pairs = true;
    }
    if (!values_.empty()) return;
    if (any) WatchForOddNumbers(column, cell, number.has_value(), row);
    if (number) {
      column.joined_digits = column.joined_digits || (any && AreSpacedDigits(cell));
      column.has_points = column.has_points || Has(cell, '.');
      column.read_comma_as_mark = column.read_comma_as_mark || (any && Has(cell, ','));
      column.comma_numbers = column.comma_numbers || column.read_comma_as_mark;
      return AddNumber(column, cell, *number, row);
    }
    if (column.kind == Kind::kNumber && !missing) {
      throw InvalidArgument(fmt::format("column {} holds {}, but must hold a number or nothing",
                                        Excerpt(column.name), Excerpt(cell)));
    }
    NoteName(column, cell);
    row.features.push_back({column.KeyOfName(column.kind == Kind::kNumber ? "" : cell)});
  }

  char separator_;
  bool has_header_;
  bool has_line_ends_;  // In this table, or in the one that the model was trained on.
  StrayLines stray_lines_;
  UnknownHeader unknown_header_;
  CommentedHeader commented_header_;
  char earlier_mark_;   // The model's, or 0.
  MarkEvidence marks_;  // Of the first lines.
  char decimal_mark_ = '.';
  bool needs_mark_ = false;
  bool outvotes_model_ = false;
  std::vector<WatchedColumn> columns_;
  std::set<std::string> labels_seen_;
  Cells cells_, values_;
  std::string storage_;
};

}  // namespace

std::unique_ptr<RowParser> MakeTableParser(TableLayout layout, Lines lines,
                                           const ColumnOptions& options) {
  return std::make_unique<TableParser>(std::move(layout), lines, options);
}

}  // namespace paceline

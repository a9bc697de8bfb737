#include "apps/train/files/decimal_mark.h"

#include <fmt/format.h>

#include <algorithm>

#include "apps/train/files/cells.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// Spreadsheets that separate with semicolons write decimal commas.
char UsualMark(char separator) { return separator == ';' ? ',' : '.'; }

std::string_view NameOf(char mark) { return mark == '.' ? "point" : "comma"; }

std::string Describe(const Column& column, std::string_view cell) {
  return fmt::format("{} in column {}", Excerpt(cell), Excerpt(column.name));
}

bool MayEndInThousands(std::string_view cell) {
  const size_t point = cell.rfind('.');
  return point != std::string_view::npos &&
         std::min(cell.find_first_not_of("0123456789", point + 1), cell.size()) == point + 4;
}

bool DependsOnMark(std::string_view cell) {
  return (Has(cell, ',') || MayEndInThousands(cell)) &&
         ParseSavedNumber(cell, ',') != ParseSavedNumber(cell, '.');
}

}  // namespace

DecimalMark::DecimalMark(char separator, const ColumnOptions& options)
    : mark_(UsualMark(separator)), is_given_(options.decimal != 0) {
  const auto stored = options.earlier.decimal_marks.find(separator);
  if (stored != options.earlier.decimal_marks.end()) mark_ = settled_ = stored->second;
  // Rows are scored as the model's last file was read. Early models noted no other mark.
  if (separator == options.trained.separator && options.trained.decimal_mark != 0)
    mark_ = options.trained.decimal_mark;
  if (settled_ == 0 && mark_ != UsualMark(separator)) settled_ = mark_;
  if (is_given_) mark_ = options.decimal;
}

void DecimalMark::NoteShown(const Column& column, std::string_view cell) {
  for (const char mark : {'.', ','}) {
    if (!Has(cell, mark)) continue;
    if (!shown_.contains(mark) && ShowsDecimalMark(cell, mark))
      shown_[mark] = Describe(column, cell);
    if (mark == ',' && column.comma_pairs) settled_ = '.';
  }
}

void DecimalMark::NoteRead(const Column& column, std::string_view cell) {
  if (dependent_.empty() && DependsOnMark(cell)) dependent_ = Describe(column, cell);
}

void DecimalMark::Choose() {
  was_shown_ = shown_.size() == 1;
  if (was_shown_ && !is_given_) mark_ = shown_.begin()->first;
}

void DecimalMark::RequireAgreement() const {
  if (is_given_ || dependent_.empty()) return;
  const char other = mark_ == '.' ? ',' : '.';
  if (settled_ != other && !shown_.contains(other)) return;
  const auto witness = [&](char mark) -> std::string {
    if (shown_.contains(mark)) return shown_.at(mark);
    if (mark == settled_) return "the model's earlier data";
    return settled_ == 0 ? "the usual reading of the first lines" : "the model's last file";
  };
  throw InvalidArgument(fmt::format(
      "{} depends on the decimal mark, but {} has a {} and {} a {}. Give --decimal . or "
      "--decimal , with one run for each mark. If a column holds no amounts, give it to --multi "
      "for lists, or to --category",
      dependent_, witness(mark_), NameOf(mark_), witness(other), NameOf(other)));
}

}  // namespace paceline

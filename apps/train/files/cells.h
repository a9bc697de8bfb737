// The pieces that every text format is made of. Errors are InvalidArgument, and leave it to the
// caller to say where they are.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace paceline {

using Cells = std::vector<std::string_view>;

// Splits a line at `separator`, and drops each cell's padding and quotes. Returns false if the line
// ends inside quotes. The cells may lie in `storage`.
bool SplitCells(std::string_view line, char separator, Cells& cells, std::string& storage);

// What spaces separate in a list with no other mark, besides numbers and quoted names.
struct Spacing {
  bool words = false;
  bool all_in_brackets = false;  // Even inside quotes, as up to release 0.8.0.
  bool quotes_anywhere = false;  // A word such as Levi's counts as quoted, as up to release 0.9.0.
};

// Splits a|b|c or [1, 2], and leaves `values` empty if the cell is no list.
void SplitList(std::string_view cell, Spacing spacing, Cells& values);
// Whether that would make anything else of it.
bool WouldSplit(std::string_view name, Spacing spacing);
// One spelling for what tools write differently: true for True or TRUE, and 12 for 12.0.
std::string_view UsualTruth(std::string_view name);
std::string_view WithoutPointZero(std::string_view name);

// A finite number, and nothing else.
std::optional<double> ParseNumber(std::string_view text);
// Also as a spreadsheet shows it: ($1,234.50), 1.234,5 €, 5- or 12%. `mark` is the decimal mark,
// but a plain number with a point is read under either.
std::optional<double> ParseSavedNumber(std::string_view text, char mark);
// Whether the text is a number in which `mark` can only be the decimal mark: 1,5 but not 1,500.
bool ShowsDecimalMark(std::string_view text, char mark);
float RequireWeight(std::string_view text, std::optional<double> number);

// Empty, or a word such as NULL.
bool IsMissing(std::string_view text);
// Not any line that starts with #, since spreadsheets write errors such as #N/A into cells.
inline bool IsComment(std::string_view line) { return line == "#" || line.starts_with("# "); }
inline bool Has(std::string_view text, char c) { return std::ranges::find(text, c) != text.end(); }
inline bool HasOnly(std::string_view text, std::string_view allowed) {
  return text.find_first_not_of(allowed) == std::string_view::npos;
}
std::string Lowered(std::string_view text);
// A user's text for a message: quoted, escaped and short.
std::string Excerpt(std::string_view text);

}  // namespace paceline

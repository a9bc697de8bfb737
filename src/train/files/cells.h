// The pieces that every text format is made of.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace paceline {

// Splits a line at `separator`, and drops each cell's padding and quotes; doubled quotes inside
// stay doubled. Returns false if the line ends inside quotes.
bool SplitCells(std::string_view line, char separator, std::vector<std::string_view>& cells);

// A finite number, and nothing else.
std::optional<double> ParseNumber(std::string_view text);

// 1 for a click, and 0 or -1 otherwise.
std::optional<int> ParseLabel(std::string_view text);
// The same, but throws InvalidArgument.
int RequireLabel(std::string_view text);

// Not any line that starts with #, since spreadsheets write errors such as #N/A into cells.
inline bool IsComment(std::string_view line) { return line == "#" || line.starts_with("# "); }

std::string Lowered(std::string_view text);

// A user's text for a message: quoted, escaped and short.
std::string Excerpt(std::string_view text);

}  // namespace paceline

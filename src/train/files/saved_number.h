// Numbers as a spreadsheet shows them: ($1,234.50), 1.234,5 €, 5- or 12%.
#pragma once

#include <optional>
#include <string_view>

namespace paceline {

// `decimal_mark` is '.' or ','. A plain number with a point is read under either.
std::optional<double> ParseSavedNumber(std::string_view text, char decimal_mark);

// Whether the text is a number in which `mark` can only be the decimal mark, as in 1,5 but not
// 1,500.
bool ShowsDecimalMark(std::string_view text, char mark);

// Whether it has digits, and no letters to make it a name.
bool ResemblesNumber(std::string_view text);

}  // namespace paceline

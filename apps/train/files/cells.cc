#include "apps/train/files/cells.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>

#include "paceline/errors.h"

namespace paceline {
namespace {

enum class Quotes : uint8_t { kClosed, kOpen, kStray };

// Ends each cell with a NUL, which no line holds.
Quotes Unquote(std::string_view line, char separator, unsigned char options, std::string& cells) {
  const auto on_cell = [](void* cell, size_t size, void* into) {
    static_cast<std::string*>(into)->append(static_cast<char*>(cell), size).push_back('\0');
  };
  cells.clear();
  csv_parser parser{};
  csv_init(&parser, options);
  csv_set_delim(&parser, separator);
  const bool stray =
      csv_parse(&parser, line.data(), line.size(), on_cell, nullptr, &cells) < line.size();
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const bool open = csv_fini(&parser, on_cell, nullptr, &cells) != 0;
  csv_free(&parser);
  if (!cells.empty()) cells.pop_back();
  if (stray) return Quotes::kStray;
  return open ? Quotes::kOpen : Quotes::kClosed;
}

}  // namespace

bool SplitCells(std::string_view line, char separator, Cells& cells, std::string& storage) {
  cells.clear();
  if (Has(line, '"')) {
    Quotes quotes = Unquote(line, separator, CSV_STRICT, storage);
    if (quotes == Quotes::kOpen) return false;
    // Two stray quotes must not swallow the rows between them. In one line they are mere text.
    if (quotes == Quotes::kStray && Has(line, '\n'))
      throw InvalidArgument("a quote is never closed");
    if (quotes == Quotes::kStray) quotes = Unquote(line, separator, 0, storage);
    if (quotes == Quotes::kClosed) line = storage, separator = '\0';
  }
  const auto is_padding = [](char c) { return c == ' ' || c == '\t' || c == '\n'; };
  for (const char* begin = line.begin();;) {
    const char* const end = std::find(begin, line.end(), separator);
    std::string_view& cell = cells.emplace_back(std::find_if_not(begin, end, is_padding), end);
    while (!cell.empty() && is_padding(cell.back())) cell.remove_suffix(1);
    if (end == line.end()) return true;
    begin = end + 1;
  }
}

void SplitList(std::string_view cell, bool any_words, Cells& values) {
  values.clear();
  const bool bracketed = cell.starts_with('[') && cell.ends_with(']');
  if (bracketed) cell = cell.substr(1, cell.size() - 2);
  const bool marked = std::ranges::any_of(
      cell, [](char c) { return c == '|' || c == ',' || c == ';' || c == '^'; });
  const bool spaced = Has(cell, ' ') && (any_words || HasOnly(cell, "0123456789 "));
  if (!bracketed && !marked && !spaced) return;
  for (const absl::string_view part : absl::StrSplit(absl::string_view(cell.data(), cell.size()),
                                                     absl::ByAnyChar(marked ? "|,;^" : " "))) {
    const size_t begin = part.find_first_not_of(" '\"");
    if (begin == std::string_view::npos) continue;
    values.emplace_back(part.data() + begin, part.find_last_not_of(" '\"") + 1 - begin);
  }
}

bool IsMissing(std::string_view text) {
  if (text.size() > 4) return false;
  const std::string word = Lowered(text);
  return word.empty() || word == "\\n" || word == "na" || word == "n/a" || word == "#n/a" ||
         word == "nan" || word == "null" || word == "none";
}

std::string Lowered(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::string Excerpt(std::string_view text) {
  constexpr size_t kLongest = 60;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape(std::string(text.substr(0, kLongest))),
                     text.size() > kLongest ? "..." : "");
}

}  // namespace paceline

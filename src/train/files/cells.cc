#include "train/files/cells.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr size_t kNone = std::string_view::npos;

size_t ClosingQuote(std::string_view line, size_t opening) {
  size_t quote = line.find('"', opening + 1);
  while (quote != kNone && line.substr(quote).starts_with("\"\"")) {
    quote = line.find('"', quote + 2);
  }
  return quote;
}

std::string_view Trimmed(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

}  // namespace

bool SplitCells(std::string_view line, char separator, std::vector<std::string_view>& cells) {
  cells.clear();
  for (size_t at = 0; at <= line.size(); ++at) {
    while (at < line.size() && line[at] == ' ' && separator != ' ') ++at;
    const size_t begin = at;
    const bool opens_quote = at < line.size() && line[at] == '"';
    if (opens_quote) at = ClosingQuote(line, at);
    if (at == kNone) return false;
    while (at < line.size() && line[at] != separator) ++at;
    std::string_view cell = Trimmed(line.substr(begin, at - begin));
    if (opens_quote && cell.ends_with('"')) {
      cell = Trimmed(cell.substr(1, cell.size() - 2));
    } else if (opens_quote && cell.find('\n') != kNone) {
      // Two stray quotes must not swallow the rows between them.
      throw InvalidArgument("a quote is never closed");
    }
    cells.push_back(cell);
  }
  return true;
}

std::optional<double> ParseNumber(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  const char* const end = text.data() + text.size();
  // Most cells are a small whole number or a name, and reading a double costs several times as
  // much.
  int32_t whole = 0;
  const auto [rest, failure] = std::from_chars(text.data(), end, whole);
  if (rest == end && failure == std::errc()) return whole;
  if (rest != end && absl::ascii_isalpha(*rest) && *rest != 'e' && *rest != 'E')
    return std::nullopt;
  double number = 0;
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc() || stop != end || !std::isfinite(number)) return std::nullopt;
  return number;
}

std::optional<int> ParseLabel(std::string_view text) {
  if (const std::optional<double> number = ParseNumber(text)) {
    if (*number == 1 || *number == 0 || *number == -1) return static_cast<int>(*number);
    return std::nullopt;
  }
  const std::string word = Lowered(text);
  if (word == "true" || word == "yes") return 1;
  if (word == "false" || word == "no") return 0;
  return std::nullopt;
}

int RequireLabel(std::string_view text) {
  if (const std::optional<int> label = ParseLabel(text)) return *label;
  throw InvalidArgument(fmt::format(
      "the label is {}, but must be 1 or true for a click, and 0, -1 or false otherwise",
      Excerpt(text)));
}

std::string Lowered(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::string Excerpt(std::string_view text) {
  constexpr size_t kLongest = 60;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape(std::string(text.substr(0, kLongest))),
                     text.size() > kLongest ? "..." : "");
}

}  // namespace paceline

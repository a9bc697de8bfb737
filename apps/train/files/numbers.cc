#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <span>

#include "apps/train/files/cells.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using namespace std::string_view_literals;
using Signs = std::span<const std::string_view>;

constexpr double kMostWeight = 1e9;

// In UTF-8, and then as the single bytes of Windows-1252.
constexpr std::array kCurrencies = {"$"sv, "€"sv, "£"sv, "¥"sv, "₹"sv, "\x80"sv, "\xA3"sv};
constexpr std::array kSpaces = {" "sv, "\u00A0"sv, "\u202F"sv, "\xA0"sv};
constexpr std::array kMinuses = {"-"sv, "\u2212"sv};
constexpr std::array kApostrophes = {"'"sv, "\u2019"sv};
constexpr std::array kPercent = {"%"sv};

bool TakeFirst(std::string_view& text, Signs signs) {
  const auto sign = std::ranges::find_if(signs, [&](auto each) { return text.starts_with(each); });
  if (sign != signs.end()) text.remove_prefix(sign->size());
  return sign != signs.end();
}

bool TakeLast(std::string_view& text, Signs signs) {
  const auto sign = std::ranges::find_if(signs, [&](auto each) { return text.ends_with(each); });
  if (sign != signs.end()) text.remove_suffix(sign->size());
  return sign != signs.end();
}

bool TakeEither(std::string_view& text, Signs signs) {
  return TakeFirst(text, signs) || TakeLast(text, signs);
}

bool TakeBrackets(std::string_view& text) {
  if (!text.starts_with('(') || !text.ends_with(')')) return false;
  text = text.substr(1, text.size() - 2);
  return true;
}

std::string_view TakeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

struct Dress {
  bool negative = false;
  bool money = false;
  bool percent = false;
};

// Each of these may come once, in any order.
Dress TakeDress(std::string_view& text) {
  Dress dress;
  for (size_t before = 0; before != text.size();) {
    before = text.size();
    TakeEither(text, kSpaces);
    dress.money = dress.money || TakeEither(text, kCurrencies);
    dress.percent = dress.percent || TakeEither(text, kPercent);
    dress.negative = dress.negative || TakeBrackets(text) || TakeEither(text, kMinuses);
  }
  return dress;
}

// Thousands come in threes, or in India in twos before the last three.
std::optional<std::string> TakeWholePart(std::string_view& text, char group_mark) {
  const std::array marks = {std::string_view(&group_mark, 1)};
  std::string digits(TakeDigits(text));
  const bool may_group = !digits.empty() && digits.size() <= 3 && digits.front() != '0';
  size_t group_size = 3;
  while (TakeFirst(text, marks) || TakeFirst(text, kSpaces) || TakeFirst(text, kApostrophes)) {
    const std::string_view group = TakeDigits(text);
    group_size = group.size();
    if (!may_group || group_size < 2 || group_size > 3) return std::nullopt;
    digits += group;
  }
  return group_size == 3 ? std::optional(digits) : std::nullopt;
}

bool IsLetterOtherThanE(char c) { return absl::ascii_isalpha(c) && c != 'e' && c != 'E'; }

std::optional<double> ParseWithMark(std::string_view text, char decimal_mark) {
  if (text.empty() || std::ranges::any_of(text, IsLetterOtherThanE)) return std::nullopt;
  const Dress dress = TakeDress(text);
  // Accountants write zero as a dash.
  if (text.empty()) return dress.money && dress.negative ? std::optional(0.0) : std::nullopt;
  if (text.starts_with('-')) return std::nullopt;
  if (text.starts_with('+')) text.remove_prefix(1);
  std::optional<std::string> plain = TakeWholePart(text, decimal_mark == '.' ? ',' : '.');
  if (!plain) return std::nullopt;
  *plain += text;
  std::ranges::replace(*plain, decimal_mark, '.');
  if (dress.percent) *plain += "e-2";
  const std::optional<double> size = ParseNumber(*plain);
  return size && dress.negative ? -*size : size;
}

}  // namespace

std::optional<double> ParseNumber(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  const char* const end = text.data() + text.size();
  // Most cells are a small whole number or a name, and reading a double costs far more.
  int32_t whole = 0;
  const auto [rest, failure] = std::from_chars(text.data(), end, whole);
  if (rest == end && failure == std::errc()) return whole;
  if (rest != end && IsLetterOtherThanE(*rest)) return std::nullopt;
  double number = 0;
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc() || stop != end || !std::isfinite(number)) return std::nullopt;
  return number;
}

std::optional<double> ParseSavedNumber(std::string_view text, char mark) {
  if (mark == ',' && (Has(text, '.') || Has(text, ','))) {
    if (const std::optional<double> number = ParseWithMark(text, ',')) return number;
  }
  if (const std::optional<double> number = ParseNumber(text)) return number;
  return ParseWithMark(text, '.');
}

bool ShowsDecimalMark(std::string_view text, char mark) {
  return Has(text, mark) && ParseWithMark(text, mark) &&
         !ParseWithMark(text, mark == '.' ? ',' : '.');
}

float RequireWeight(std::string_view text, std::optional<double> number) {
  if (number && *number >= 0 && *number <= kMostWeight) return static_cast<float>(*number);
  throw InvalidArgument(
      fmt::format("the weight is {}, but must be from 0 to {:g}", Excerpt(text), kMostWeight));
}

}  // namespace paceline

// The formats that list the features which an example has.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "apps/train/files/row_parser.h"
#include "core/base/hash.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

bool IsSpace(char c) { return c == ' ' || c == '\t'; }
bool IsGap(char c) { return IsSpace(c) || c == ',' || c == ';' || c == '|' || c == '"'; }

// Removes the first word from `text`. Empty at its end.
template <bool (*kSeparates)(char)>
std::string_view TakeWord(std::string_view& text) {
  const auto* const begin = std::ranges::find_if_not(text, kSeparates);
  text = {std::find_if(begin, text.end(), kSeparates), text.end()};
  return {begin, text.begin()};
}

struct Pair {
  explicit Pair(std::string_view word) : name(word.substr(0, word.rfind(':'))) {
    if (name.size() < word.size()) value = ParseNumber(word.substr(name.size() + 1));
  }
  std::string_view name;
  std::optional<double> value;
};

// Raw counts and prices would swamp the products of factors, so large values grow as their log.
float Squashed(double value) {
  const double size = std::min(std::abs(value), std::numeric_limits<double>::max());
  return static_cast<float>(size <= 1 ? value : std::copysign(1 + std::log(size), value));
}

// label[:weight] [field:]index:value ...
class LibsvmParser final : public RowParser {
 public:
  Outcome Parse(std::string_view line, Labels* labels, ParsedRow& row) override {
    std::string_view label = TakeWord<IsGap>(line);
    if (label.empty() || label.starts_with('#')) return Outcome::kNoRow;
    if (const Pair pair(label); pair.value && (ParseNumber(pair.name) || Has(pair.name, ':'))) {
      if (!UsualLabel(pair.name)) {
        throw InvalidArgument(
            fmt::format("expected a label first, if only a 0, but found {}", Excerpt(label)));
      }
      row.weight = RequireWeight(label, pair.value);
      label = pair.name;
    }
    if (labels != nullptr) row.clicked = labels->Sort(label, ParseNumber(label));
    for (std::string_view word; !(word = TakeWord<IsGap>(line)).empty() && word[0] != '#';) {
      if (word.starts_with("qid:")) continue;
      const auto [name, value] = Pair(word);
      if (!colons_) colons_ = Has(name, ':') ? 1 : 0;
      if (!value || name.empty() || name.front() == ':' || name.back() == ':' ||
          !HasOnly(name, "0123456789:") || std::ranges::count(name, ':') != colons_) {
        throw InvalidArgument(fmt::format("expected {}index:value, but found {}",
                                          colons_ == 1 ? "field:" : "", Excerpt(word)));
      }
      row.features.push_back({HashOf(name), Squashed(*value)});
    }
    return Outcome::kRow;
  }

  TableLayout Finish(const Labels* /*labels*/) const override {
    if (!colons_) return {};
    return {.name_kinds = colons_ == 1 ? kFields : kIndices};
  }

 private:
  std::optional<int> colons_;  // In each name.
};

// label [weight] ['tag] |namespace[:scale] name[:value] ... |...
class VowpalWabbitParser final : public RowParser {
 public:
  Outcome Parse(std::string_view line, Labels* labels, ParsedRow& row) override {
    if (HasOnly(line, " \t") || IsComment(line)) return Outcome::kNoRow;
    if (!Has(line, '|')) throw InvalidArgument("expected a | before the features");
    std::string_view head = line.substr(0, line.find('|'));
    line.remove_prefix(head.size());
    if (labels != nullptr) ReadHead(head, *labels, row);
    while (!line.empty()) {
      std::string_view words = line.substr(1, line.find('|', 1) - 1);
      line.remove_prefix(words.size() + 1);
      const Pair space = Split(words.empty() || IsSpace(words[0]) ? "" : TakeWord<IsSpace>(words));
      const uint64_t seed = space.name.empty() ? 0 : HashOf(space.name);
      for (std::string_view word; !(word = TakeWord<IsSpace>(words)).empty();) {
        const auto [name, value] = Split(word);
        const bool is_index = space.name.empty() && HasOnly(name, "0123456789:");
        name_kinds_ |= is_index ? (Has(name, ':') ? kFields : kIndices) : kWords;
        row.features.push_back(
            {HashOf(name, seed), Squashed(value.value_or(1) * space.value.value_or(1))});
      }
    }
    return Outcome::kRow;
  }

  bool WouldScore(std::string_view line) const override {
    return Has(line, '|') && !IsComment(line);
  }

  TableLayout Finish(const Labels* /*labels*/) const override {
    return {.name_kinds = name_kinds_};
  }

 private:
  static Pair Split(std::string_view word) {
    const Pair pair(word);
    if (pair.value || !Has(word, ':')) return pair;
    throw InvalidArgument(fmt::format("expected name or name:value, but found {}", Excerpt(word)));
  }

  // A tag starts with a quote, or else touches the bar.
  static void ReadHead(std::string_view head, Labels& labels, ParsedRow& row) {
    const std::string_view label = TakeWord<IsSpace>(head);
    row.clicked = labels.Sort(label, ParseNumber(label));
    head = head.substr(0, std::min(head.find('\''), head.find_last_of(" \t")));
    const std::string_view weight = TakeWord<IsSpace>(head);
    if (!weight.empty()) row.weight = RequireWeight(weight, ParseNumber(weight));
    if (!HasOnly(head, " \t0."))
      throw InvalidArgument("a base prediction cannot be used: remove it");
  }

  uint8_t name_kinds_ = 0;
};

bool HasOnlyFeatures(std::string_view words) {
  for (std::string_view word; !(word = TakeWord<IsGap>(words)).empty() && word[0] != '#';) {
    const auto [name, value] = Pair(word);
    if (!word.starts_with("qid:") && !(value && HasOnly(name, "0123456789:"))) return false;
  }
  return true;
}

}  // namespace

std::unique_ptr<RowParser> RecogniseLibsvm(std::string_view line) {
  const std::string_view label = TakeWord<IsGap>(line);
  // A table's second cell may have a colon too, as a time does.
  if (!line.starts_with(' ') && !HasOnlyFeatures(line)) return nullptr;
  const std::string_view word = TakeWord<IsGap>(line);
  const bool is_feature = ParseNumber(Pair(word).name) && Pair(word).value;
  const bool fits =
      ParseNumber(Pair(label).name) ? Has(word, ':') : is_feature && !IsComment(label);
  return fits ? std::make_unique<LibsvmParser>() : nullptr;
}

// Unlike a table with bars, it has a bar that touches a namespace, or two words after one bar.
std::unique_ptr<RowParser> RecogniseVowpalWabbit(std::string_view line) {
  static const std::regex start(
      R"(^ *([-+.\deE]+ +){0,3}('[^\s|]* *|[^\s|,;]*)(\|[^|]*)*?((^| )\|[^ |]|\| *[^ |]+ +[^ |]))");
  line = line.substr(0, 200);
  const bool fits = Has(line, '|') && std::regex_search(line.begin(), line.end(), start);
  return fits ? std::make_unique<VowpalWabbitParser>() : nullptr;
}

// A table's label touches its bar, its lines have as many bars, and what would be a namespace
// changes from line to line.
bool AreTableWithBars(Lines lines, const ColumnOptions& options) {
  std::vector<std::string_view> first_names;
  bool names_change = false;
  bool lacks_features = false;
  for (std::string_view line : lines) {
    if (!Has(line, '|') || IsComment(line)) continue;
    const std::string_view label = line.substr(0, line.find('|'));
    if (label.empty() || std::ranges::any_of(label, IsSpace)) return false;
    std::vector<std::string_view> names;
    for (line.remove_prefix(label.size()); !line.empty();) {
      const std::string_view cell = line.substr(1, line.find('|', 1) - 1);
      line.remove_prefix(cell.size() + 1);
      names.push_back(cell.substr(0, cell.find_first_of(" \t")));
      lacks_features = lacks_features || names.back() == cell;
    }
    if (first_names.empty()) first_names = names;
    if (names.size() != first_names.size()) return false;
    names_change = names_change || names != first_names;
  }
  // A model that was trained on a table says so itself.
  if (!names_change || options.scoring) return false;
  if (lacks_features) return true;
  throw InvalidArgument(
      "this could be a table with bars, or Vowpal Wabbit. For a table, give --columns. "
      "For Vowpal Wabbit, put a space before the first bar");
}

}  // namespace paceline

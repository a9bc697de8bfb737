#include "apps/train/files/stray_lines.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr std::string_view kHeaderAdvice =
    "Put each table in a file of its own. If the model's had no header, remove this one, or name "
    "the columns 0, 1, 2 and so on";

bool IsRule(const Cells& cells) {
  const auto has_dashes = [](std::string_view cell) { return HasOnly(cell, "-="); };
  return std::ranges::all_of(cells, has_dashes) &&
         std::ranges::any_of(cells, [](std::string_view cell) { return cell.size() > 2; });
}

}  // namespace

StrayLines::StrayLines(const std::vector<Column>& columns, const std::vector<KnownLabel>& known) {
  if (!known.empty()) known_.emplace("", known);
  for (size_t i = 0; i < columns.size(); ++i) {
    const std::string& name = columns[i].name;
    const bool is_word = !name.empty() && !ParseNumber(name);
    if (is_word) names_.insert(name);
    if (columns[i].kind != Column::Kind::kLabel) continue;
    label_at_ = i;
    if (is_word) label_names_.insert(name);
  }
}

void StrayLines::Check(std::string_view line, const Cells& cells) {
  const std::string_view label = label_at_ ? cells[*label_at_] : "";
  if (label_at_ && (UsualLabel(label) || (known_ && known_->MayBe(label)))) {
    ++labelled_;
    return;
  }
  if (IsComment(line)) {
    throw InvalidArgument("this could be a comment or a row: remove it, or quote its first cell");
  }
  if (IsRule(cells)) throw InvalidArgument("this line of dashes is no row: remove it");
  if (IsHeader(cells)) {
    throw InvalidArgument(fmt::format("this is a header, and no row. {}", kHeaderAdvice));
  }
  if (IsMissing(label) || std::ranges::none_of(label, absl::ascii_isalpha)) return;
  if (++with_words_ == 1) first_word_ = label;
}

void StrayLines::Finish() const {
  if (with_words_ != 1 || labelled_ == 0) return;
  throw InvalidArgument(fmt::format("one line has the label {}, so it may be a header. {}",
                                    Excerpt(first_word_), kHeaderAdvice));
}

bool StrayLines::IsHeader(const Cells& cells) const {
  if (known_ && label_at_ && label_names_.contains(Lowered(cells[*label_at_]))) return true;
  if (names_.size() < 2 || !(cells[0].empty() || names_.contains(Lowered(cells[0])))) return false;
  std::set<std::string> named;
  for (const std::string_view cell : cells) {
    if (std::string name = Lowered(cell); names_.contains(name)) named.insert(std::move(name));
  }
  return named.size() >= 2 && 2 * named.size() > names_.size();
}

}  // namespace paceline

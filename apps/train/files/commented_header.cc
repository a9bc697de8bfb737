#include "apps/train/files/commented_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "apps/train/files/labels.h"
#include "apps/train/files/unknown_header.h"
#include "paceline/errors.h"

namespace paceline {

CommentedHeader::CommentedHeader(const TableLayout& layout, std::string_view first_row,
                                 const ColumnOptions& options)
    : separator_(layout.separator), has_header_(layout.has_header), columns_(layout.columns) {
  for (const auto* known :
       {&options.trained.columns, &options.earlier.layout.columns, &options.earlier.absent}) {
    std::ranges::copy_if(*known, std::back_inserter(named_),
                         [](const Column& each) { return !each.commented_name.empty(); });
  }
  Cells cells;
  std::string storage;
  SplitCells(first_row, separator_, cells, storage);
  has_usual_labels_ = UsualLabel(LabelAmong(cells)).has_value();
}

std::string_view CommentedHeader::LabelAmong(const Cells& cells) const {
  const size_t at =
      std::ranges::find(columns_, Column::Kind::kLabel, &Column::kind) - columns_.begin();
  return at < std::min(columns_.size(), cells.size()) ? cells[at] : "";
}

// It names the label as any header must, or has only the names of one that did.
bool CommentedHeader::IsHeader(const Cells& names) const {
  if (names.size() != columns_.size() || !std::ranges::all_of(names, IsWord) ||
      std::set(names.begin(), names.end()).size() < names.size())
    return false;
  // Where labels are words, "click" may be that of a row that has been commented out.
  const std::string_view label = LabelAmong(names);
  return label == "label" || (label == "click" && has_usual_labels_) ||
         std::ranges::all_of(names, [&](std::string_view name) {
           return std::ranges::count(named_, name, &Column::commented_name) > 0;
         });
}

void CommentedHeader::Add(std::string_view comment) {
  if (has_header_) return;
  const std::string line = Lowered(comment.substr(std::min(comment.size(), size_t{2})));
  Cells names;
  std::string storage;
  // NumPy writes the header as it is given, whatever separates the cells.
  SplitCells(line, ',', names, storage);
  if (names.size() != columns_.size()) SplitCells(line, separator_, names, storage);
  if (!IsHeader(names)) return;
  for (size_t i = 0; i < names.size(); ++i) {
    RequireInPlace(columns_[i], std::string(names[i]));
    if (!columns_[i].commented_name.empty()) continue;
    columns_[i].commented_name = names[i];
    named_.push_back(columns_[i]);
  }
}

void CommentedHeader::RequireInPlace(const Column& column, const std::string& name) const {
  const auto former = std::ranges::find(named_, name, &Column::commented_name);
  if (former == named_.end() || former->name == column.name || column.commented_name == name ||
      !(former->IsFeature() || column.IsFeature()))
    return;
  throw InvalidArgument(fmt::format(
      "a comment has {} in the place of column {}, and it was column {} before. A line that starts "
      "with \"# \" is no header, so put the columns in their earlier order",
      Excerpt(name), column.name, former->name));
}

}  // namespace paceline

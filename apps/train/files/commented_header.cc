#include "apps/train/files/commented_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "apps/train/files/unknown_header.h"
#include "paceline/errors.h"

namespace paceline {

CommentedHeader::CommentedHeader(const TableLayout& layout, const ColumnOptions& options)
    : separator_(layout.separator), has_header_(layout.has_header), columns_(layout.columns) {
  for (const auto* known :
       {&options.trained.columns, &options.earlier.layout.columns, &options.earlier.absent}) {
    std::ranges::copy_if(*known, std::back_inserter(named_),
                         [](const Column& each) { return !each.commented_name.empty(); });
  }
}

void CommentedHeader::Add(std::string_view comment) {
  const std::string line = Lowered(comment.substr(std::min(comment.size(), size_t{2})));
  Cells names;
  std::string storage;
  SplitCells(line, separator_, names, storage);
  // A row that has been commented out has a label, which is no word.
  if (has_header_ || names.size() != columns_.size() || !std::ranges::all_of(names, IsWord) ||
      std::set(names.begin(), names.end()).size() < names.size())
    return;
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

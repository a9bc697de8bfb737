// NumPy writes a header as a comment. Such a table's columns go by their numbers, so the names
// only show when they have changed places.
#pragma once

#include "apps/train/files/cells.h"
#include "apps/train/files/columns.h"

namespace paceline {

class CommentedHeader {
 public:
  CommentedHeader(const TableLayout& layout, std::string_view first_row,
                  const ColumnOptions& options);

  // Throws InvalidArgument if the comment gives a column the name that another has had.
  void Add(std::string_view comment);
  // The first that the column has had, or none.
  const std::string& NameOf(size_t column) const { return columns_[column].commented_name; }

 private:
  std::string_view LabelAmong(const Cells& cells) const;
  bool IsHeader(const Cells& names) const;
  void RequireInPlace(const Column& column, const std::string& name) const;

  char separator_;
  bool has_header_;
  bool has_usual_labels_ = false;
  std::vector<Column> columns_;
  std::vector<Column> named_;  // In this file, and in the model's earlier ones.
};

}  // namespace paceline

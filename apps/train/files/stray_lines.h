#pragma once

#include <set>
#include <span>
#include <string>

#include "apps/train/files/cells.h"
#include "apps/train/files/columns.h"
#include "apps/train/files/labels.h"

namespace paceline {

// Refuses lines of a table to score that are as wide as a row, but are none. In training their
// label gives them away. Here it may be absent, or hold any placeholder.
class StrayLines {
 public:
  StrayLines(const TableLayout& layout, const std::vector<KnownLabel>& known);

  // The first may be a row of units, or a header with other names than those of --columns.
  void NoteFirstRows(std::span<const std::string> rows, char separator);
  void Check(std::string_view line, const Cells& cells);
  void Finish() const;

 private:
  bool IsHeader(const Cells& cells) const;

  std::vector<Column> columns_;
  bool has_header_;
  std::string unit_;  // Why the first row may be one of units, or a header.
  std::set<std::string> names_;
  std::optional<size_t> label_at_;
  std::set<std::string> label_names_{"label", "click"};
  std::optional<Labels> known_;
  uint64_t labelled_ = 0;
  uint64_t with_words_ = 0;  // In place of a label.
  std::string first_word_;
};

}  // namespace paceline

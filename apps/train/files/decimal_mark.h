// A table has one decimal mark. Its first lines choose it, and all else must then agree.
#pragma once

#include <map>
#include <string>

#include "apps/train/files/columns.h"

namespace paceline {

class DecimalMark {
 public:
  DecimalMark(char separator, const ColumnOptions& options);

  // Each takes a cell that may be a number. Those of a column of lists show no mark.
  void NoteShown(const Column& column, std::string_view cell);
  void NoteRead(const Column& column, std::string_view cell);
  // By the cells that have been noted so far.
  void Choose();
  // Throws if the marks disagree, a cell depends on them, and the user has given none.
  void RequireAgreement() const;

  char mark() const { return mark_; }
  // Whether the table's cells showed it, or were read by it.
  bool is_needed() const { return was_shown_ || !dependent_.empty(); }

 private:
  char mark_;
  bool is_given_;
  char settled_ = 0;  // By the model's earlier data.
  bool was_shown_ = false;
  // For messages: the first cell that shows each mark, and the first that depends on it.
  std::map<char, std::string> shown_;
  std::string dependent_;
};

}  // namespace paceline

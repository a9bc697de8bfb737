#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "train/batch.h"
#include "train/files/column_options.h"

namespace paceline {

struct ParsedRow {
  int label = 0;  // 1, 0 or -1.
  std::vector<Feature> features;
  std::string
      doubt;  // Something that the user should hear of, if this row is the first to show it.
};

// Turns the lines of one format into rows.
class RowParser {
 public:
  enum class Outcome : uint8_t { kRow, kNoRow, kQuoteStillOpen };

  virtual ~RowParser() = default;
  // Shown the first lines before any is parsed, to learn how the file writes its numbers.
  virtual void Preview(std::span<const std::string_view> /*lines*/) {}
  // Throws InvalidArgument for a bad line, and leaves it to the caller to say where that is.
  virtual Outcome Parse(std::string_view line, ParsedRow& row) = 0;
  // Throws InvalidArgument if the file as a whole shows that its rows may have been misread.
  virtual void Finish() const {}
};

// Each returns a parser if `line` looks like the first line of its format, or else null.

// libsvm, libfm and libffm: `label index:value ...` or `label field:index:value ...`.
std::unique_ptr<RowParser> RecogniseSparse(std::string_view line);
// No header; a label, 13 numbers and 26 categories.
std::unique_ptr<RowParser> RecogniseCriteo(std::string_view line, const ColumnOptions& options);
// A header with the label's column. `next_line` tells a header from a title.
std::unique_ptr<RowParser> RecogniseHeader(std::string_view line, std::string_view next_line,
                                           const ColumnOptions& options);
// Any other table with no header, whose label the options give by its number.
std::unique_ptr<RowParser> RecogniseBareTable(std::string_view line, const ColumnOptions& options);

}  // namespace paceline

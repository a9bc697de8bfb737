#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "train/batch.h"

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
  virtual void Preview(std::string_view /*line*/) {}
  // Throws InvalidArgument for a bad line, and leaves it to the caller to say where that is.
  virtual Outcome Parse(std::string_view line, ParsedRow& row) = 0;
};

// Each returns a parser if `line` looks like the first line of its format, or else null.

// libsvm, libfm and libffm: `label index:value ...` or `label field:index:value ...`.
std::unique_ptr<RowParser> RecogniseSparse(std::string_view line);
// No header; a label, 13 numbers and 26 categories.
std::unique_ptr<RowParser> RecogniseCriteo(std::string_view line);
// A header that names the column `label`, or if that is empty, a column "label" or "click".
// `next_line` tells a header with spaces between its names from a title.
std::unique_ptr<RowParser> RecogniseHeader(std::string_view line, std::string_view next_line,
                                           std::string_view label);

}  // namespace paceline

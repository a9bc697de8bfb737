// Reads the rows of a format with one cell a column.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "train/files/row_parser.h"

namespace paceline {

struct Column {
  enum class Kind : uint8_t { kIgnored, kLabel, kNumber, kCategory, kMulti, kAny };

  std::string name;  // In lower case.
  Kind kind = Kind::kAny;
  bool kept = false;  // Known to be no second outcome.
};

std::unique_ptr<RowParser> MakeTableParser(char separator, std::vector<Column> columns,
                                           bool has_header);

}  // namespace paceline

#pragma once

#include <functional>

#include "apps/train/files/row_parser.h"
#include "paceline/errors.h"

namespace paceline {

using RowSink = std::function<void(const ParsedRow& row, uint64_t bytes_read)>;

// The file is empty, or has only a header, as some parts of a Spark job's output do.
struct NoExamples : InvalidArgument {
  using InvalidArgument::InvalidArgument;
};

// Streams a file's rows, and tells its format from its first lines. Returns its layout, if it is a
// table. Throws InvalidArgument, starting with the path and the line number.
TableLayout ReadDataFile(const std::string& path, ColumnOptions options, Labels& labels,
                         const RowSink& sink);

}  // namespace paceline

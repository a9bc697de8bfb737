#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "train/files/row_parser.h"

namespace paceline {

using RowSink = std::function<void(const ParsedRow& row, uint64_t bytes_read)>;

// Streams a file's rows, and tells its format from its first lines. Throws InvalidArgument,
// starting with the path and the line number.
void ReadDataFile(const std::string& path, const ColumnOptions& options, const RowSink& sink);

}  // namespace paceline

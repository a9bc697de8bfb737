#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "admin/process/process.h"
#include "apps/train/files/data_file.h"
#include "paceline/errors.h"

namespace paceline {

using testing::HasSubstr;
using Example = std::pair<bool, std::vector<Feature>>;

inline std::string CriteoLine(int label, std::string_view first_number = "5") {
  return fmt::format("{}\t{}\t-1{}\t68fd1e64{}\n", label, first_number, std::string(11, '\t'),
                     std::string(25, '\t'));
}

// For a table with no header, as releases before 0.10.0 named its columns.
inline ColumnOptions Numbered(size_t width, size_t label = 0, ColumnOptions options = {}) {
  for (size_t i = 0; i < width; ++i) options.names.push_back(std::to_string(i));
  options.label = std::to_string(label);
  return options;
}

class DataFileTest : public testing::Test {
 protected:
  std::string Write(std::string_view text, const std::string& name = "data") const {
    std::string path = folder_.path() / name;
    std::ofstream(path, std::ios::binary) << text;
    return path;
  }

  static std::vector<Example> ReadPath(const std::string& path, const ColumnOptions& options = {}) {
    std::vector<Example> examples;
    Labels labels(options.positive);
    ReadDataFile(path, options, labels, [&](const ParsedRow& row, uint64_t) {
      examples.emplace_back(row.clicked, row.features);
    });
    labels.Finish();
    for (Example& example : examples) example.first = example.first != labels.Swapped();
    return examples;
  }

  std::vector<Example> Parse(std::string_view text, const ColumnOptions& options = {}) const {
    return ReadPath(Write(text), options);
  }

  static std::string ErrorOfPath(const std::string& path, const ColumnOptions& options = {}) {
    try {
      ReadPath(path, options);
    } catch (const InvalidArgument& error) {
      return error.what();
    }
    return "no error";
  }

  std::string ErrorOf(std::string_view text, const ColumnOptions& options = {}) const {
    return ErrorOfPath(Write(text), options);
  }

 private:
  TempFolder folder_;
};

}  // namespace paceline

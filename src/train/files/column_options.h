#pragma once

#include <string>
#include <vector>

namespace paceline {

// What the user has said of a table's columns, each by its name or by its number from 0.
struct ColumnOptions {
  std::string label;  // Empty for the one named "label" or "click".
  std::vector<std::string> ignore;
  std::vector<std::string> keep;  // Features, however well they foretell the label.
  std::vector<std::string> multi;
  std::vector<std::string> number;
  std::vector<std::string> category;

  bool LabelMayComeFirst() const { return label.empty() || label == "0"; }
  bool DescribesFeatures() const {
    return ignore.size() + keep.size() + multi.size() + number.size() + category.size() > 0;
  }
};

}  // namespace paceline

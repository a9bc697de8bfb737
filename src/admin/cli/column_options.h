// The options that `train` and `predict` share.
#pragma once

#include <CLI/CLI.hpp>

#include "apps/train/files/columns.h"

namespace paceline {

inline constexpr const char* kDataFileHelp =
    "CSV or TSV, libsvm, libffm or Vowpal Wabbit text; plain, or in gz, bz2, xz, zst, zip or tar";

inline void AddColumnOptions(CLI::App& app, ColumnOptions& columns) {
  app.add_option("--label", columns.label,
                 "The label's column, if not `label` or `click`: its name, or its number from 0");
  const auto add = [&](const char* name, std::vector<std::string>& into, const char* help) {
    return app.add_option(name, into, help)->allow_extra_args(false)->type_name("COLUMN");
  };
  add("--weight", columns.weight, "A column holds each example's weight")
      ->expected(1)
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  add("--ignore", columns.ignore, "Leave a column out")->delimiter(',');
  add("--keep", columns.keep, "Use a column although it looks like a second outcome")
      ->delimiter(',');
  add("--multi", columns.multi, "A column holds lists of categories")->delimiter(',');
  add("--number", columns.number, "A column holds one amount in each cell")->delimiter(',');
  add("--category", columns.category, "A column holds one category in each cell")->delimiter(',');
}

}  // namespace paceline

// The options that `train` and `predict` share.
#pragma once

#include <CLI/CLI.hpp>

#include "apps/train/files/columns.h"

namespace paceline {

inline constexpr const char* kDataFileHelp =
    "CSV or TSV, libsvm, libffm or Vowpal Wabbit text; plain, or in gz, bz2, xz, zst, zip or tar";

inline void AddColumnOptions(CLI::App& app, ColumnOptions& columns) {
  app.add_option("--label", columns.label, "The label's column, if not `label` or `click`");
  app.add_option("--columns", columns.names,
                 "The names of the columns of a table with no header, or `criteo`")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->type_name("NAMES");
  const auto add_mark = [&](const char* name, char& into, const std::vector<std::string>& marks,
                            const char* help) {
    const auto set = [&into](const std::string& mark) { into = mark == "tab" ? '\t' : mark[0]; };
    app.add_option_function<std::string>(name, set, help)->check(CLI::IsMember(marks));
  };
  add_mark("--separator", columns.separator, {"tab", ",", ";", "|", " "},
           "What separates a table's cells, where its first line fits two");
  add_mark("--decimal", columns.decimal, {".", ","}, "The decimal mark, where the data shows both");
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

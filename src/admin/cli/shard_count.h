#pragma once

#include <fmt/ranges.h>

#include <set>
#include <string>

#include "core/model/whitener.h"

namespace paceline {

// For a command that has changed the number of shards, on which nothing else in training depends.
inline void NameTablesThatDependOnShards(const Catalog& catalog) {
  std::set<std::string> names;
  for (const auto& [id, spec] : catalog) {
    if (spec.max_rows() > 0 || Whitens(spec)) names.insert(spec.name());
  }
  if (names.empty()) return;
  fmt::print(stderr,
             "These tables will train a little differently on this number of shards, since each "
             "shard does its own part of their max_rows or whitening: {}.\n",
             fmt::join(names, ", "));
}

}  // namespace paceline

// Has a local cluster's servers without a log save what they hold.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "admin/process/process.h"
#include "runtime/config/job.h"
#include "runtime/config/save_report.h"

namespace paceline {

// It exists from when such a server starts until every shard has been saved for good.
std::filesystem::path UnsavedMark(const Job& job);

struct Saves {
  std::map<std::string, SaveReport> done;  // By server. One with nothing to save is not listed.
  std::vector<std::string> failures;

  // Throws Error unless there are none.
  void RequireNoFailure() const;
  // What could not be saved because no replica holds it, or nothing. No round may be under way.
  std::string WhatIsMissing(const Job& job) const;
};

Saves SaveServers(std::map<std::string, Process> servers, Duration timeout);

}  // namespace paceline

#pragma once

#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "testing/bench/figures.h"
#include "testing/bench/monitor.h"
#include "testing/check/checker.h"
#include "testing/check/sums.h"
#include "testing/faults/injector.h"

namespace paceline::bench {

// Everything that a finished trial found.
struct Findings {
  double epoch = 0;  // When the workers started.
  Span timed;
  history::History history;
  history::Verdict verdict;
  SumsAudit sums;
  std::vector<std::string>
      problems;  // Crashes and stalls, which break no promise but fail the run.
  std::list<Injected> faults;
  std::vector<pb::Event> events;
  std::map<std::string, Monitor::GroupUsage> usage;
  std::map<std::string, Traffic> rates;    // By host, a second, in the timed span.
  std::map<std::string, Traffic> traffic;  // By host, until the workers had stopped.

  uint64_t violations() const { return verdict.violations + (sums.wrong > 0 ? 1 : 0); }
  uint64_t deaths() const;
  uint64_t failovers() const;
  uint64_t rebuilds() const;
  // One line for each violation listed and each problem. Empty if the run passed.
  std::vector<std::string> Failures() const;
};

// `paceline bench --help` describes every field.
nlohmann::ordered_json MakeReport(const Plan& plan, const Findings& findings);
// A few lines for a person, from a report.
std::string FormatReport(const nlohmann::ordered_json& report);

}  // namespace paceline::bench

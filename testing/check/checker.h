// Judges the promises from a history alone. It uses no code of the servers or of the client.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "testing/check/history.h"

namespace paceline::history {

struct CheckOptions {
  // How far the machines' wall clocks may differ, in seconds. Without it, only times from the same
  // machine are compared. The marks need no clock.
  std::optional<double> max_skew;
};

struct Violation {
  int promise = 0;
  double unix_time = 0;
  std::string operation;  // Such as "w17's read at clock 40".
  std::string problem;
};

struct Verdict {
  static constexpr size_t kListed = 20;

  uint64_t violations = 0;
  std::vector<Violation> first;  // The earliest few, in order.
  uint64_t workers = 0;
  uint64_t reads = 0;
  uint64_t acknowledged = 0;
  uint64_t dropped = 0;
  uint64_t switches = 0;
  uint64_t faults = 0;
  uint64_t unaudited = 0;  // Workers whose marks were not read at the end.
};

// Also settles, from the audit, each step whose worker was killed before it learned the outcome.
Verdict Check(History& history, const CheckOptions& options = {});

// Such as "P2 broken by w17's read at clock 40: ...".
std::string Describe(const Violation& violation);

}  // namespace paceline::history

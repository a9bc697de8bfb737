#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/status/report.h"

namespace paceline {

// What keeps the job from going faster, other than the workers' own computing.
struct Bottleneck {
  std::string cause;  // "input", "cores", "links" or "disks".
  std::string text;
};

// Where the time of a worker's mean step goes, in seconds.
using StepTime = std::vector<std::pair<std::string_view, double>>;

// Between two reports.
struct Rates {
  double examples_per_second = 0;
  double commits_per_second = 0;
  std::optional<double> blocked_share;  // Of the workers' time.
  std::optional<double> read_age;       // In clocks.
  std::optional<double> loss;
  std::optional<double> input_share;
  std::optional<Bottleneck> bottleneck;
  StepTime step_time;                     // Empty if no step has ended.
  std::map<std::string, double> metrics;  // The means of those that workers have named.
};
Rates RatesBetween(const Report& earlier, const Report& later);

}  // namespace paceline

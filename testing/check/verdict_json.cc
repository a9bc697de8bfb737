#include "testing/check/verdict_json.h"

#include <fmt/format.h>

namespace paceline::history {

nlohmann::ordered_json ToJson(const Verdict& verdict) {
  nlohmann::ordered_json first = nlohmann::ordered_json::array();
  for (const Violation& violation : verdict.first) {
    first.push_back({{"promise", fmt::format("P{}", violation.promise)},
                     {"operation", violation.operation},
                     {"problem", violation.problem},
                     {"unix_time", violation.unix_time}});
  }
  return {{"violations", verdict.violations}, {"first_violations", first},
          {"workers", verdict.workers},       {"unaudited_workers", verdict.unaudited},
          {"reads", verdict.reads},           {"acknowledged_steps", verdict.acknowledged},
          {"dropped_steps", verdict.dropped}, {"switches", verdict.switches},
          {"faults", verdict.faults}};
}

}  // namespace paceline::history

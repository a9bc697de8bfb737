#include "testing/bench/plan.h"

#include <nlohmann/json.hpp>

#include "runtime/config/files.h"

namespace paceline::history {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Run, folder, name, shards, replicas, part, parts,
                                   unmarked_shards)
}  // namespace paceline::history

namespace paceline::bench {

bool Plan::TimesAcknowledgements(uint32_t local_worker) const {
  constexpr uint32_t kTimers = 32;
  if (scenario.step_seconds == 0 || scenario.closed_loop) return true;
  return local_worker % ((workers() + kTimers - 1) / kTimers) == 0;
}

void Plan::Save() const {
  WritePrivateFile(folder / "scenario.toml", scenario.text);
  WritePrivateFile(folder / "plan.json", nlohmann::json{{"job", job}, {"run", run}}.dump());
}

Plan Plan::Load(const std::filesystem::path& folder) {
  const nlohmann::json plan = nlohmann::json::parse(ReadFile(folder / "plan.json"));
  return {LoadScenario(folder / "scenario.toml"), plan.at("job"), folder, plan.at("run")};
}

}  // namespace paceline::bench

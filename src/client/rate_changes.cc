// Tells an adapter what `paceline lr` has set.
#include <nlohmann/json.hpp>

#include "client/worker_state.h"

namespace paceline {

std::string Worker::rate_changes() const {
  using Json = nlohmann::json;
  Json tables = Json::array();
  state_->driver.With([&](const Session& session) {
    for (const auto& [id, spec] : session.catalog()) {
      const pb::TableRecord& table = *session.RecordOf(id);
      std::vector<std::tuple<Clock, double, Clock>> changes;
      for (const pb::TableRecord::Rate& rate : table.rates()) {
        const bool is_declared =
            !rate.is_change() && rate.from_clock() == 0 && rate.lr() == spec.optimizer().lr();
        if (!is_declared)
          changes.emplace_back(rate.from_clock() - rate.postponed_by(), rate.lr(),
                               rate.from_clock());
      }
      if (changes.empty()) continue;
      const std::vector<double> former(table.former_rates().begin(), table.former_rates().end());
      tables.push_back(Json::array({spec.name(), changes, former}));
    }
  });
  return tables.dump();
}

}  // namespace paceline

#include "bench/sums.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>

#include "bench/workload.h"

namespace paceline::bench {
namespace {

constexpr uint64_t kExactInFloat = 1 << 24;
constexpr size_t kFloatsPerRead = 1 << 22;

// For each worker's name, how many saved steps used each of its key sets.
using SavedSteps = std::map<std::string, std::vector<uint64_t>>;

SavedSteps CountSavedSteps(const history::History& history, uint32_t key_sets) {
  SavedSteps saved;
  for (const history::Log& log : history) {
    std::vector<uint64_t>& counts = saved.try_emplace(log.header.name(), key_sets).first->second;
    if (key_sets == 0) counts.resize(std::max(counts.size(), log.steps.size()));
    for (size_t i = 0; i < log.steps.size(); ++i) counts[i % counts.size()] += log.steps[i].saved();
  }
  return saved;
}

class TableAuditor {
 public:
  TableAuditor(const Plan& plan, size_t index, SumsAudit& audit)
      : plan_(plan), index_(index), load_(plan.scenario.tables[index]), audit_(audit) {}

  void Run(Observer& observer, const SavedSteps& saved, Timeout timeout) {
    const Table table = observer.table(NameOfTable(load_, plan_.run.name), timeout);
    if (load_.dim == 0) {
      uint64_t steps = 0;
      for (const auto& [name, counts] : saved) steps += std::reduce(counts.begin(), counts.end());
      return CheckRow(0, steps, observer.read({{table}}, timeout)[table]);
    }
    const absl::flat_hash_map<uint64_t, uint64_t> pushes = CountPushes(saved);
    std::vector<uint64_t> all_keys;
    all_keys.reserve(pushes.size());
    for (const auto& [key, count] : pushes) all_keys.push_back(key);
    for (std::span<const uint64_t> rest = all_keys; !rest.empty();) {
      const auto keys = rest.first(std::min(rest.size(), kFloatsPerRead / load_.dim + 1));
      rest = rest.subspan(keys.size());
      const Read read = observer.read({{table, keys}}, timeout);
      const std::span<const float> values = read[table];
      for (size_t i = 0; i < keys.size(); ++i) {
        CheckRow(keys[i], pushes.at(keys[i]), values.subspan(i * load_.dim, load_.dim));
      }
    }
  }

 private:
  absl::flat_hash_map<uint64_t, uint64_t> CountPushes(const SavedSteps& saved) const {
    absl::flat_hash_map<uint64_t, uint64_t> pushes;
    for (uint32_t i = 0; i < plan_.workers(); ++i) {
      const uint32_t worker = plan_.first_worker() + i;
      const auto counts = saved.find(NameOfWorker(worker));
      for (uint32_t set = 0; counts != saved.end() && set < counts->second.size(); ++set) {
        for (const uint64_t key : KeySet(plan_.scenario, index_, worker, set)) {
          pushes[key] += counts->second[set];
        }
      }
    }
    return pushes;
  }

  bool Allows(float multiple, uint64_t pushes, uint64_t column) const {
    const bool alone = plan_.run.parts == 1;
    if (pushes == 0 && alone) return multiple == 0;
    if (!std::holds_alternative<Add>(load_.optimizer)) return pushes == 0 || multiple < 0;
    const auto exact = static_cast<float>(std::min(pushes, kExactInFloat));
    const float slack = SlackAt(load_, column, std::max(exact, multiple), plan_.scenario.bf16);
    return multiple >= exact - slack &&
           (!alone || pushes > kExactInFloat || multiple <= exact + slack);
  }

  void CheckRow(uint64_t key, uint64_t pushes, std::span<const float> row) {
    audit_.values += row.size();
    const float first = row[0] / PatternAt(load_, key, 0);
    for (size_t column = 0; column < row.size(); ++column) {
      const float multiple = row[column] / PatternAt(load_, key, column);
      // While other machines push, a dense table's shards can be at different versions.
      const bool even =
          std::abs(multiple - first) <= SlackAt(load_, column, first, plan_.scenario.bf16) ||
          (load_.dim == 0 && plan_.run.parts > 1);
      if ((even && Allows(multiple, pushes, column)) || audit_.wrong++ > 0) continue;
      audit_.first_wrong =
          fmt::format("table {}, key {}, column {} holds {} after {} saved pushes of {}",
                      load_.name, key, column, row[column], pushes, PatternAt(load_, key, column));
    }
  }

  const Plan& plan_;
  size_t index_;
  const TableLoad& load_;
  SumsAudit& audit_;
};

}  // namespace

SumsAudit AuditSums(Observer& observer, const Plan& plan, const history::History& history,
                    Timeout timeout) {
  const SavedSteps saved = CountSavedSteps(history, plan.scenario.key_sets);
  SumsAudit audit;
  for (size_t i = 0; i < plan.scenario.tables.size(); ++i) {
    TableAuditor(plan, i, audit).Run(observer, saved, timeout);
  }
  return audit;
}

}  // namespace paceline::bench

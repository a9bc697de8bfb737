#include "checkpoint/toy_job.h"

#include <cmath>

#include "core/base/hash.h"

namespace paceline {
namespace {

constexpr uint64_t kKeys = 500;

std::vector<uint64_t> Keys(uint64_t first, uint64_t stride) {
  std::vector<uint64_t> keys;
  for (uint64_t i = first; i < kKeys; i += stride) keys.push_back(Mix(i));
  return keys;
}

const std::map<std::string, TableOptions>& Optimizers() {
  static const std::map<std::string, TableOptions> kOptions = {
      {"sgd", {.optimizer = SGD{0.1}, .init = Normal{1}, .weight_decay = 0.01}},
      {"adagrad", {.optimizer = Adagrad{0.1}, .init = Normal{1}}},
      {"row_wise", {.optimizer = RowWiseAdagrad{0.1}, .init = Uniform{-1, 1}}},
      {"adam", {.optimizer = Adam{0.01}, .init = Normal{1}}},
      {"ftrl", {.optimizer = FTRL{.l1 = 0.01}}},
      {"add", {}}};
  return kOptions;
}

std::vector<Query> QueriesFor(const std::vector<Table>& tables, std::span<const uint64_t> keys) {
  std::vector<Query> queries;
  queries.reserve(tables.size());
  for (const Table& table : tables)
    queries.push_back({table, keys.first(table.dim > 0 ? keys.size() : 0)});
  return queries;
}

}  // namespace

void Train(const std::string& job, int clocks) {
  Worker worker = connect(job, "w", 60s);
  std::vector<Table> tables = {worker.sparse("expiring", 2, {.expire_after = 12})};
  for (const auto& [name, options] : Optimizers()) {
    tables.push_back(worker.sparse("sparse_" + name, 3, options));
    tables.push_back(worker.dense("dense_" + name, 37, options));
  }
  for (int i = 0; i < clocks; ++i) {
    Step step = worker.begin(60s);
    const std::vector<uint64_t> keys = Keys(step.clock() % 7, 5 + step.clock() % 23);
    const std::vector<Query> queries = QueriesFor(tables, keys);
    const Read read = step.read(queries);
    std::vector<std::vector<float>> gradients;
    std::vector<Update> updates;
    for (const Query& query : queries) {
      std::vector<float>& gradient = gradients.emplace_back();
      for (const float weight : read[query.table]) {
        gradient.push_back(std::sin(weight + static_cast<float>(step.clock() + gradient.size())));
      }
      updates.push_back({query.table, query.keys, gradient});
    }
    step.push(updates, {.examples = 8, .cursor = "after " + std::to_string(step.clock())})
        .wait(60s);
  }
  worker.close(60s);
}

Weights WeightsOf(const std::string& job) {
  Observer observer = observe(job);
  std::vector<Table> tables = {observer.table("expiring", 60s)};
  for (const auto& [name, options] : Optimizers()) {
    tables.push_back(observer.table("sparse_" + name, 60s));
    tables.push_back(observer.table("dense_" + name, 60s));
  }
  const std::vector<uint64_t> keys = Keys(0, 1);
  const Read read = observer.read(QueriesFor(tables, keys), 60s);
  Weights weights;
  for (const Table& table : tables)
    weights[table.name].assign(read[table].begin(), read[table].end());
  return weights;
}

LocalCluster CheckpointTest::StartOther(const std::string& name, const ClusterShape& shape) const {
  LocalCluster other = LocalCluster::Create(scratch() / name, shape);
  other.Up();
  return other;
}

}  // namespace paceline

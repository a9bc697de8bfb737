// The C++ half of step_cost.py: prints a step's median seconds, wall and caller's CPU.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <string>
#include <vector>

#include "core/base/check.h"
#include "paceline/paceline.h"

namespace {

double Seconds(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) * 1e-9;
}

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

// Arguments: JOB KEYS STEPS LEND TABLE..., where the tables are declared already, all of one shape.
int main(int argc, char** argv) {
  if (argc < 6) return 2;
  paceline::Worker worker = paceline::connect(argv[1], "cpp");
  std::vector<paceline::Table> tables;
  for (int i = 5; i < argc; ++i) tables.push_back(worker.table(argv[i]));
  std::vector<uint64_t> keys(std::stoull(argv[2]));
  const uint64_t steps = std::stoull(argv[3]);
  const auto ones =
      std::make_shared<std::vector<float>>(tables[0].size + keys.size() * tables[0].dim, 1);
  const auto owner = std::stoi(argv[4]) != 0 ? ones : nullptr;
  std::vector<paceline::Query> queries;
  std::vector<paceline::Update> updates;
  for (const paceline::Table& table : tables) {
    queries.push_back({table, keys});
    updates.push_back({table, keys, *ones, owner});
  }
  std::vector<double> wall;
  std::vector<double> cpu;
  for (uint64_t turn = 0; turn < steps; ++turn) {
    for (uint64_t i = 0; i < keys.size(); ++i) keys[i] = (i * 7919 + turn * 31) % (4 * keys.size());
    const double wall_start = Seconds(CLOCK_MONOTONIC);
    const double cpu_start = Seconds(CLOCK_THREAD_CPUTIME_ID);
    {
      paceline::Step step = worker.begin();
      const paceline::Read read = step.read(queries);
      for (const paceline::Table& table : tables)
        PACELINE_CHECK(read[table].size() == ones->size());
      step.push(updates).wait();
    }
    wall.push_back(Seconds(CLOCK_MONOTONIC) - wall_start);
    cpu.push_back(Seconds(CLOCK_THREAD_CPUTIME_ID) - cpu_start);
  }
  fmt::print("{} {}\n", Median(wall), Median(cpu));
}

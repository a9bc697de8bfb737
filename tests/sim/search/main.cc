#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <optional>

#include "core/base/cores.h"
#include "sim/search/run.h"

int main(int argc, char** argv) {
  uint64_t first = 0;
  uint64_t seeds = 1000;
  unsigned threads = paceline::UsableCores();
  size_t max_failures = 10;
  std::optional<uint64_t> traced;

  CLI::App app("Runs Paceline's protocol under simulated faults, and checks every promise.");
  app.add_option("--first", first, "The first seed")->capture_default_str();
  app.add_option("--seeds", seeds, "How many seeds to run")->capture_default_str();
  app.add_option("--threads", threads, "Default: one a core")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failures, "Stop after this many")->capture_default_str();
  app.add_option("--trace", traced, "Run only this seed, and print all that happens");
  CLI11_PARSE(app, argc, argv);

  const paceline::sim::Findings findings =
      traced ? paceline::sim::RunSeed(*traced, &std::cout)
             : paceline::sim::RunSeeds(first, seeds, threads, max_failures);
  for (const auto& [what, times] : findings.counts) fmt::print("{:>12} {}\n", times, what);
  for (const std::string& failure : findings.failures) fmt::print("{}\n", failure);
  fmt::print("{} seeds, {} failed\n", findings.seeds, findings.failures.size());
  return findings.failures.empty() ? 0 : 1;
}

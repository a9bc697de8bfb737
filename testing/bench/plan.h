#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "testing/bench/scenario.h"
#include "testing/check/history.h"

namespace paceline::bench {

// One machine's share of a run: all that a worker process needs to know.
struct Plan {
  Scenario scenario;
  std::string job;
  std::filesystem::path folder;
  history::Run run;

  // This machine runs the scenario's workers from first_worker() on.
  uint32_t first_worker() const { return StartOfPart(run.part); }
  uint32_t workers() const { return StartOfPart(run.part + 1) - first_worker(); }
  std::filesystem::path switchboard() const { return folder / "switchboard"; }
  // A few workers watch their tickets while they compute, so that acknowledgements are timed.
  bool TimesAcknowledgements(uint32_t local_worker) const;

  void Save() const;
  static Plan Load(const std::filesystem::path& folder);

 private:
  uint32_t StartOfPart(uint32_t part) const {
    return static_cast<uint32_t>(uint64_t{scenario.workers} * part / run.parts);
  }
};

}  // namespace paceline::bench

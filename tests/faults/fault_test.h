#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <optional>
#include <string>
#include <vector>

#include "support/cluster_test.h"
#include "testing/bench/trial.h"

#define REQUIRE_PARTITIONS() \
  if (!InPrivateNetwork()) GTEST_SKIP() << "this machine allows no user namespace"

namespace paceline {

inline constexpr Duration kPatience = 90s;

// `workers`, or fewer in proportion on a machine with under 16 cores.
uint32_t FleetSize(uint32_t workers);

// A light load on a real cluster, with the checker on. Every test ends with its verdict.
class FaultTest : public testing::Test {
 protected:
  // The changes are to a scenario of 6 workers, each in its own process, on 2 shards at bound 3.
  // Returns once every worker has had a step saved.
  void Start(const std::vector<std::string>& changes = {}, std::string_view more_tables = {});
  // Ends the load, and expects no violation, crash or stall.
  const bench::Findings& Finish();
  void TearDown() override;

  bench::Trial& trial() { return trial_.value(); }
  bench::Fleet& fleet() { return trial().fleet(); }
  LocalCluster& cluster() { return trial().cluster(); }
  Injector& injector() { return trial().injector(); }

  void AwaitSteps(uint64_t steps = 3, std::optional<uint32_t> excused = {}) {
    fleet().AwaitSteps(steps, kPatience, excused);
  }
  // Returns once the worker is between its read and its push.
  Injected& Hang(uint32_t worker);
  pb::Status::Worker StatusOfWorker(uint32_t worker);
  pb::Status::Replica StatusOfReplica(const std::string& name);

 private:
  TempFolder folder_;
  std::optional<bench::Trial> trial_;
  std::optional<bench::Findings> findings_;
};

}  // namespace paceline

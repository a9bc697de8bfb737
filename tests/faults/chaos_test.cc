#include <nlohmann/json.hpp>
#include <set>

#include "faults/fault_test.h"
#include "runtime/config/files.h"
#include "testing/chaos/episodes.h"

namespace paceline {
namespace {

std::vector<std::string> FirstFaults(uint64_t seed) {
  chaos::Dealer dealer(seed, 3, 12, /*partitions=*/true);
  std::vector<std::string> faults(dealer.deck_size());
  for (std::string& fault : faults) fault = Describe(dealer.Next().faults.front());
  return faults;
}

TEST(Chaos, ASeedDealsEveryFaultInItsOwnOrder) {
  const std::vector<std::string> faults = FirstFaults(1);
  EXPECT_EQ(std::set(faults.begin(), faults.end()).size(), faults.size());
  EXPECT_THAT(faults, testing::IsSupersetOf({"power-cut", "hang worker", "failed-sync primary",
                                             "wipe etcd-leader", "cut-workers primary"}));
  EXPECT_EQ(FirstFaults(1), faults);
  EXPECT_NE(FirstFaults(2), faults);
}

TEST(Chaos, AShortRunKeepsEveryPromise) {
  const TempFolder out;
  std::vector<std::string> command = {PacelineProgram(), "chaos", "--seed", "1",
                                      "--seconds",       "20",    "--out",  out.path()};
  if (!InPrivateNetwork()) command.emplace_back("--no-partitions");
  const Finished run = RunToEnd(command);
  ASSERT_EQ(run.exit_code, 0) << run.output;
  const auto report = nlohmann::json::parse(ReadFile(out.path() / "report.json"));
  EXPECT_EQ(report.at("violations"), 0);
  EXPECT_GT(report.at("check").at("faults"), 0);
  EXPECT_GT(report.at("check").at("switches"), 1);
}

}  // namespace
}  // namespace paceline

#include "faults/fault_test.h"

#include <algorithm>

#include "core/base/cores.h"
#include "runtime/config/files.h"
#include "testing/bench/workload.h"

namespace paceline {
namespace {

constexpr std::string_view kScenario = R"(
workers = 6
workers_per_process = 1
shards = 2
mode = 3
warmup = 0
step_seconds = 0.02
[[table]]
name = "counts"
dim = 8
rows = 20_000
keys = 100
skew = 1.05
)";

}  // namespace

uint32_t FleetSize(uint32_t workers) {
  constexpr uint32_t kCoresForFullSize = 16;
  return workers * std::min(UsableCores(), kCoresForFullSize) / kCoresForFullSize;
}

void FaultTest::Start(const std::vector<std::string>& changes, std::string_view more_tables) {
  trial_.emplace(bench::ParseScenario("test", fmt::format("{}{}", kScenario, more_tables), changes),
                 bench::TrialOptions{.out = folder_.path(), .shim = true});
  AwaitSteps(1);
}

const bench::Findings& FaultTest::Finish() {
  const bench::Findings& findings = findings_.emplace(trial().Finish());
  EXPECT_THAT(findings.Failures(), testing::IsEmpty());
  EXPECT_EQ(findings.verdict.unaudited, 0);
  EXPECT_GT(findings.sums.values, 0);
  return findings;
}

void FaultTest::TearDown() {
  if (trial_ && !findings_ && !HasFailure()) Finish();
  if (!HasFailure()) return;
  constexpr size_t kTailBytes = 2500;
  for (const auto& file : std::filesystem::directory_iterator(folder_.path())) {
    if (file.path().extension() != ".log" || file.file_size() == 0) continue;
    const std::string log = ReadFile(file);
    fmt::print("---- {}\n{}", file.path().filename().string(),
               log.substr(log.size() - std::min(log.size(), kTailBytes)));
  }
}

Injected& FaultTest::Hang(uint32_t worker) {
  Injected& hang = injector().Inject({FaultKind::kHang, Victim::kWorker, 0, worker});
  EXPECT_TRUE(Eventually([&] { return fleet().lines()[worker].hanging.load(); }));
  return hang;
}

pb::Status::Worker FaultTest::StatusOfWorker(uint32_t worker) {
  const pb::Status status = cluster().Status(kPatience);
  const auto found =
      std::ranges::find(status.workers(), bench::NameOfWorker(worker), &pb::Status::Worker::name);
  return found == status.workers().end() ? pb::Status::Worker() : *found;
}

pb::Status::Replica FaultTest::StatusOfReplica(const std::string& name) {
  const pb::Status status = cluster().Status(kPatience);
  const auto found = std::ranges::find(status.replicas(), name,
                                       [](const auto& replica) { return replica.node().name(); });
  return found == status.replicas().end() ? pb::Status::Replica() : *found;
}

}  // namespace paceline

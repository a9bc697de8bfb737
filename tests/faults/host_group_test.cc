// Workers that share reads and sums keep every promise, whatever happens to one of them.
#include "faults/fault_test.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr uint32_t kWorkers = 4;

class HostGroupFault : public FaultTest {
 protected:
  // Flat out, so that a fault finds the aggregator summing or fetching.
  void StartIn(const std::string& mode) {
    Start({fmt::format("workers={}", kWorkers), fmt::format("workers_per_host={}", kWorkers),
           "step_seconds=0", "mode=" + mode},
          "[[table]]\nname = 'dense'\nsize = 500_000\n");
  }

  size_t ArenasMappedBy(uint32_t worker) {
    const std::string maps =
        ReadFile(fmt::format("/proc/{}/maps", fleet().ProcessOf(worker).pid()));
    size_t count = 0;
    for (size_t at = 0; (at = maps.find("memfd:paceline", at + 1)) != std::string::npos;) ++count;
    return count;
  }

  // Only the aggregator maps everyone's memory.
  uint32_t Aggregator() {
    uint32_t aggregator = 0;
    EXPECT_TRUE(Eventually([&] { return ArenasMappedBy(++aggregator %= kWorkers) == kWorkers; }));
    return aggregator;
  }

  void Strike(FaultKind kind, uint32_t worker) {
    Injected& fault = injector().Inject({.kind = kind, .victim = Victim::kWorker, .index = worker});
    AwaitSteps(20, worker);
    injector().Repair(fault);
    AwaitSteps(20);
  }
};

TEST_F(HostGroupFault, KilledAggregatorsAreReplaced) {
  StartIn("3");
  for (int i = 0; i < 3; ++i) Strike(FaultKind::kKill, Aggregator());
}

TEST_F(HostGroupFault, APausedAggregatorHoldsNobodyBack) {
  StartIn("async");
  Strike(FaultKind::kPause, Aggregator());
}

TEST_F(HostGroupFault, LockstepOutlivesAPausedNeighbourAndAKilledOne) {
  StartIn("lockstep");
  Strike(FaultKind::kPause, (Aggregator() + 1) % kWorkers);
  Strike(FaultKind::kKill, (Aggregator() + 1) % kWorkers);
}

TEST_F(HostGroupFault, SumsOutliveTheirPrimary) {
  StartIn("3");
  Aggregator();
  injector().Inject({FaultKind::kKill, Victim::kPrimary});
  AwaitSteps(20);
}

}  // namespace
}  // namespace paceline

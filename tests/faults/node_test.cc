// Servers that die, lose their disks or are cut off.
#include <algorithm>
#include <thread>

#include "faults/fault_test.h"

namespace paceline {

// Names the cases.
void PrintTo(const FaultSpec& spec, std::ostream* out) { *out << Describe(spec); }

namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class OneNodeFails : public FaultTest, public testing::WithParamInterface<FaultSpec> {};

// After the repair a peer is killed, so that the job depends on the node that came back.
TEST_P(OneNodeFails, TheJobGoesOnAndThenReliesOnIt) {
  const FaultSpec spec = GetParam();
  if (IsPartition(spec.kind)) REQUIRE_PARTITIONS();
  Start();
  Injected& fault = injector().Inject(spec);
  AwaitSteps(10);
  injector().Repair(fault);
  cluster().WaitUntilHealthy(kPatience);
  AwaitSteps();

  const LocalNode& victim = cluster().node(fault.victim);
  const auto peer = std::ranges::find_if(cluster().nodes(), [&](const LocalNode& node) {
    return node.kind == victim.kind && node.shard == victim.shard && node.name != victim.name;
  });
  injector().Inject({FaultKind::kKill, spec.victim}, peer->name);
  AwaitSteps(10);
}

INSTANTIATE_TEST_SUITE_P(Each, OneNodeFails,
                         testing::ValuesIn(std::vector<FaultSpec>{
                             {FaultKind::kPause, Victim::kPrimary},
                             {FaultKind::kIsolate, Victim::kPrimary},
                             {FaultKind::kDeafen, Victim::kPrimary},
                             {FaultKind::kMute, Victim::kPrimary},
                             {FaultKind::kCutWorkers, Victim::kPrimary},
                             {FaultKind::kWipe, Victim::kBackup},
                             {FaultKind::kOldDisk, Victim::kPrimary},
                             {FaultKind::kCorrupt, Victim::kPrimary},
                             {FaultKind::kFullDisk, Victim::kPrimary},
                             {FaultKind::kFailedSync, Victim::kPrimary},
                             {FaultKind::kPause, Victim::kCoordinator},
                             {FaultKind::kIsolate, Victim::kCoordinator},
                             {FaultKind::kCutWorkers, Victim::kCoordinator},
                             {FaultKind::kWipe, Victim::kEtcdLeader}}),
                         [](const auto& info) {
                           std::string name = Describe(info.param);
                           std::ranges::replace_if(
                               name, [](char c) { return c == ' ' || c == '-'; }, '_');
                           return name;
                         });

using Nodes = FaultTest;

TEST_F(Nodes, WithoutAMajorityEveryWaitEndsAndNamesTheShard) {
  constexpr Duration kWait = 1500ms;
  Start({"mode=async", "settings.window=2"});
  Worker worker = connect(cluster().path(), "by-hand", kPatience);
  const Table table = worker.dense("by-hand", 2);
  const std::vector<float> ones = {1, 1};
  const std::string backup = injector().Resolve({FaultKind::kKill, Victim::kBackup, 1});
  Injected& first_to_return = injector().Inject({FaultKind::kKill, Victim::kPrimary, 1});
  injector().Inject({FaultKind::kKill, Victim::kBackup}, backup);

  const auto expect_timeout = [&](const std::function<void()>& wait) {
    const Time deadline = std::chrono::steady_clock::now() + kWait;
    EXPECT_THAT(wait, ThrowsMessage<Unavailable>(HasSubstr("shard 1")));
    EXPECT_LT(std::chrono::steady_clock::now(), deadline + 3s);
  };
  worker.begin(kPatience).push({{table, {}, ones}});
  const Ticket ticket = worker.begin(kPatience).push({{table, {}, ones}});
  expect_timeout([&] { ticket.wait(kWait); });
  expect_timeout([&] { worker.begin(kWait); });
  expect_timeout([&] { connect(cluster().path(), "latecomer", kWait); });
  expect_timeout([&] { worker.close(kWait); });
  EXPECT_EQ(ticket.state(), Ticket::Status::kPending);

  injector().Repair(first_to_return);
  worker.close(kPatience);
  EXPECT_EQ(ticket.state(), Ticket::Status::kSaved);
  const Read read = observe(cluster().path()).read({{table}}, kPatience);
  EXPECT_THAT(std::vector(read[table].begin(), read[table].end()), testing::ElementsAre(2, 2));
  AwaitSteps();
}

// If they counted, a shard would seem well while its last good copy is away.
TEST_F(Nodes, ThatReturnBehindDoNotCountUntilTheyHaveCaughtUp) {
  Start({"mode=async"});
  const std::string holder = injector().Resolve({FaultKind::kKill, Victim::kPrimary, 1});
  const std::string stale = injector().Resolve({FaultKind::kKill, Victim::kBackup, 1, 0});
  const std::string empty = injector().Resolve({FaultKind::kKill, Victim::kBackup, 1, 1});
  Injected& outage = injector().Inject({FaultKind::kKill, Victim::kBackup}, stale);
  AwaitSteps(10);
  Worker worker = connect(cluster().path(), "by-hand", kPatience);
  const Table table = worker.dense("by-hand", 2);
  Injected& last_copy = injector().Inject({FaultKind::kKill, Victim::kPrimary}, holder);
  injector().Repair(injector().Inject({FaultKind::kWipe, Victim::kBackup}, empty));
  injector().Repair(outage);
  ASSERT_TRUE(Eventually(
      [&] { return StatusOfReplica(stale).reachable() && StatusOfReplica(empty).reachable(); }));

  const std::vector<float> ones = {1, 1};
  const Ticket ticket = worker.begin(kPatience).push({{table, {}, ones}});
  EXPECT_THAT([&] { ticket.wait(2s); },
              ThrowsMessage<Unavailable>(HasSubstr("shard 1 has no majority")));
  for (const std::string& name : {stale, empty}) {
    EXPECT_FALSE(StatusOfReplica(name).caught_up()) << name;
  }

  injector().Repair(last_copy);
  worker.close(kPatience);
  EXPECT_EQ(ticket.state(), Ticket::Status::kSaved);
  cluster().WaitUntilHealthy(kPatience);
  injector().Inject({FaultKind::kKill, Victim::kPrimary}, holder);
  AwaitSteps(10);
}

TEST_F(Nodes, KeepWhatWasAcknowledgedThroughAPowerCut) {
  Start({"step_seconds=0"});
  for (int round = 0; round < 2; ++round) {
    AwaitSteps(50);
    injector().Repair(injector().Inject({FaultKind::kPowerCut}));
  }
  AwaitSteps();
  EXPECT_GT(Finish().verdict.acknowledged, 2 * 50 * fleet().lines().size());
}

}  // namespace
}  // namespace paceline

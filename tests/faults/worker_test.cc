// A step is saved whole or not at all, and only once, whatever happens to its worker's messages.
#include <algorithm>

#include "faults/fault_test.h"

namespace paceline {
namespace {

class OneStep : public FaultTest {
 protected:
  // Starts one worker, and holds it before a push once its earlier steps are saved.
  Injected& StartAndHold() {
    Start({"workers=1", "closed_loop=true"});
    Injected& hang = Hang(0);
    clock_ = fleet().lines()[0].clock;
    return hang;
  }

  Side TheWorker() { return {.dialers = {fleet().ProcessOf(0).pid()}}; }

  // What the history says of the first step at the held clock.
  history::Outcome OutcomeOfHeldStep() {
    const history::StepEntry* first = nullptr;
    for (const history::Log& log : Finish().history) {
      for (const history::StepEntry& step : log.steps) {
        if (step.clock != clock_) continue;
        if (first == nullptr || step.begun_at < first->begun_at) first = &step;
      }
    }
    return first == nullptr ? history::Outcome::kNotPushed : first->outcome;
  }

  int64_t clock_ = 0;
};

TEST_F(OneStep, ThatReachedSomeShardsOnlyIsNotApplied) {
  REQUIRE_PARTITIONS();
  Injected& hang = StartAndHold();
  const std::string reached = cluster().Primary(0);
  ASSERT_TRUE(Eventually([&] { return StatusOfReplica(reached).totals().staged_bytes() == 0; }));
  Side other_shard;
  for (const LocalNode& node : cluster().nodes()) {
    if (node.shard == 1) other_shard.listeners.push_back(node.address);
  }
  const std::string cut = Cut(TheWorker(), other_shard, CutDirection::kBoth);

  injector().Repair(hang);
  ASSERT_TRUE(Eventually([&] { return StatusOfReplica(reached).totals().staged_bytes() > 0; }));
  Injected& kill = injector().Inject({FaultKind::kKill, Victim::kWorker});
  injector().Repair(kill);
  AwaitSteps();
  // Any sooner, the dead worker's kernel could still deliver the slice and make the step whole.
  Heal(cut);
  EXPECT_EQ(OutcomeOfHeldStep(), history::Outcome::kFoundDropped);
}

TEST_F(OneStep, WhoseAcknowledgementWasLostIsAppliedOnce) {
  REQUIRE_PARTITIONS();
  Injected& hang = StartAndHold();
  const uint64_t acknowledged = fleet().lines()[0].acknowledged;
  const std::string coordinator = cluster().ActiveCoordinator();
  const std::string cut =
      Cut(injector().SideOfNode(coordinator), TheWorker(), CutDirection::kForward);
  std::vector<std::string> standby_cuts;  // They would soon pass the acknowledgement on.
  for (const NodeSpec& node : cluster().job().coordinators) {
    if (node.name == coordinator) continue;
    standby_cuts.push_back(
        Cut(injector().SideOfNode(node.name), TheWorker(), CutDirection::kForward));
  }

  injector().Repair(hang);
  ASSERT_TRUE(Eventually([&] { return StatusOfWorker(0).next_clock() > clock_; }));
  EXPECT_EQ(fleet().lines()[0].acknowledged, acknowledged);
  // The acknowledgement dies with its sender, so the worker offers the step to the next one.
  injector().Inject({FaultKind::kKill, Victim::kCoordinator}, coordinator);
  for (const std::string& standby_cut : standby_cuts) Heal(standby_cut);
  AwaitSteps();
  Heal(cut);
  EXPECT_EQ(OutcomeOfHeldStep(), history::Outcome::kSaved);
}

}  // namespace
}  // namespace paceline

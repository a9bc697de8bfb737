#include "core/protocol/coordinator/machine_health.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/protocol/timing/replication.h"
#include "sim/idle_host.h"

namespace paceline {
namespace {

// Three machines take pushes in.
class Intake : public testing::Test {
 protected:
  static pb::Node NodeOn(size_t machine) {
    pb::Node node;
    node.set_name(fmt::format("node{}", machine));
    node.set_address(fmt::format("host{}:1", machine));
    return node;
  }

  // Whether the first is fit after so many spans, each with these efforts.
  bool IsFitAfter(int spans, Effort first, Effort others) {
    for (; spans > 0; --spans) {
      for (size_t machine = 0; machine < totals_.size(); ++machine) {
        const Effort effort = std::array{first, others, last_.value_or(others)}[machine];
        totals_[machine].time += effort.time;
        totals_[machine].bytes += effort.bytes;
        Meters meters;
        AddMeter(task_, totals_[machine], meters);
        health_.OnMeters(NodeOn(machine), meters);
      }
      host_.now += timing::kHealthSpan;
      health_.Tick();
    }
    return health_.IsFit(PeerOfNode("node0"), kLeadEtcd);
  }

  static constexpr Effort kUsual{20ms, 1000};
  static constexpr Effort kSlow{500ms, 1000};
  pb::Meter::Task task_ = pb::Meter::TAKE_IN;
  std::optional<Effort> last_;  // If the last machine is unlike the second.

 private:
  sim::IdleHost host_;
  const CoordinatorConfig config_{.shards = {{NodeOn(8), NodeOn(9)}}};
  ReplicaRoster roster_{config_, host_};
  MachineHealth health_{config_, host_, roster_};
  std::array<Effort, 3> totals_;
};

TEST_F(Intake, OfAHotShardIsNotSlow) {
  EXPECT_TRUE(IsFitAfter(100, {500ms, 1'000'000}, {}));
  EXPECT_TRUE(IsFitAfter(100, {500ms, 5000}, kUsual));
  EXPECT_TRUE(IsFitAfter(100, {200ms, 3000}, kUsual));
  EXPECT_FALSE(IsFitAfter(100, {200ms, 1000}, kUsual));
}

TEST_F(Intake, IsNotComparedWithThatOfAMachineThatIsHotNoMore) {
  constexpr Effort kHot{400ms, 1'000'000};
  EXPECT_TRUE(IsFitAfter(20, kUsual, kHot));
  EXPECT_TRUE(IsFitAfter(10, kHot, kUsual));
}

TEST_F(Intake, ThatIsLastToFinishEachBurstIsNotSlow) {
  for (int burst = 0; burst < 20; ++burst) {
    EXPECT_TRUE(IsFitAfter(10, kSlow, kSlow));
    EXPECT_TRUE(IsFitAfter(7, {500ms, 0}, {}));
  }
}

TEST_F(Intake, ThatStallsOnceIsNotSlow) {
  EXPECT_TRUE(IsFitAfter(10, kUsual, kUsual));
  EXPECT_TRUE(IsFitAfter(timing::kLongestStall / timing::kHealthSpan, kSlow, kUsual));
}

TEST_F(Intake, ThatIsSlowAgainMustBeWellForTwiceAsLong) {
  EXPECT_FALSE(IsFitAfter(7, kSlow, kUsual));
  EXPECT_TRUE(IsFitAfter(6, kUsual, kUsual));
  EXPECT_FALSE(IsFitAfter(6, kSlow, kUsual));
  EXPECT_FALSE(IsFitAfter(11, kUsual, kUsual));
  EXPECT_TRUE(IsFitAfter(1, kUsual, kUsual));
}

// It is then near only to the member on its own machine.
TEST_F(Intake, ACoordinatorThatIsFarAwayBlamesNoMemberOfEtcd) {
  task_ = pb::Meter::ETCD_ANSWER;
  last_ = {5ms};
  EXPECT_TRUE(IsFitAfter(100, {350ms}, {350ms}));
  EXPECT_TRUE(IsFitAfter(100, {450ms}, {430ms}));
  EXPECT_FALSE(IsFitAfter(100, {350ms}, {5ms}));
}

class Probe : public Intake, public testing::WithParamInterface<pb::Meter::Task> {
 protected:
  Probe() { task_ = GetParam(); }
};

TEST_P(Probe, OfAMachineThatIsMerelyBusyIsNotSlow) {
  EXPECT_TRUE(IsFitAfter(100, {120ms}, {}));
  EXPECT_TRUE(IsFitAfter(100, {250ms}, {100ms}));
  EXPECT_TRUE(IsFitAfter(100, {500ms}, {500ms}));
}

TEST_P(Probe, OfAMachineThatStuttersIsSlowBesideBusyOnes) {
  EXPECT_FALSE(IsFitAfter(7, {400ms}, {200ms}));
}

INSTANTIATE_TEST_SUITE_P(Tasks, Probe, testing::Values(pb::Meter::WAKE, pb::Meter::ETCD_ANSWER));

}  // namespace
}  // namespace paceline

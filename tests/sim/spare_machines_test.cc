// Whole machines that are lost for good, and the spare machines that take over from them.
#include "sim/job/machines.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::ElementsAre;

class SpareMachines : public Story {
 protected:
  void StartMachines(size_t spares = 3) {
    plan_.shards_share_hosts = true;
    plan_.spare_machines = spares;
    plan_.settings.set_replace_timeout(5);
    Start(2);
    machines_.emplace(*job_);
    AwaitProgress();
    RunFor(3s);
    for (ReplicaProcess& replica : job_->replicas())
      replica.set_founding(pb::PromiseReply::FOUNDED);
  }

  // Returns the longest time with no commit.
  Duration RunAndTimeGaps(Duration duration) {
    Duration longest{};
    for (const Duration end = world_.now() + duration; world_.now() < end;) {
      const Duration since = world_.now();
      Await("a commit", [this, before = version()] { return version() > before; });
      longest = std::max(longest, world_.now() - since);
    }
    return longest;
  }

  void ReplaceTheFirstThree() {
    for (size_t machine = 0; machine < Machines::kCount; ++machine) {
      machines_->CutPower(machine);
      EXPECT_LT(RunAndTimeGaps(10s), 3s);
      EXPECT_FALSE(job_->ActiveCoordinator().Status().exposed());
    }
    ASSERT_THAT(machines_->voters(), ElementsAre(3, 4, 5));
  }

  void RestartTheFirstThree() {
    for (const size_t machine : {0, 1, 2}) machines_->CutPower(machine);
    for (const size_t machine : {0, 1, 2}) machines_->SwitchOn(machine);
  }

  void ExpectAllIsThere() {
    AwaitProgress(30s);
    Observe();
  }

  void ExpectStandstill() {
    RunFor(100ms);
    const Version before = version();
    const uint64_t foundings = world_.counted("etcd founded");
    RunFor(15s);
    EXPECT_EQ(version(), before);
    EXPECT_EQ(world_.counted("etcd founded"), foundings);
  }

  std::optional<Machines> machines_;
};

TEST_F(SpareMachines, TakeOverFromEachOfTheFirstAndRestartWithoutThem) {
  StartMachines();
  ReplaceTheFirstThree();
  EXPECT_EQ(world_.counted("etcd founded"), 1);
  EXPECT_EQ(deaths(), 0);
  job_->StartWorker("newcomer", plan_.habits);
  for (const size_t machine : {3, 4, 5}) machines_->CutPower(machine);
  for (const size_t machine : {3, 4, 5}) machines_->SwitchOn(machine);
  ExpectAllIsThere();
}

TEST_F(SpareMachines, OneThatReturnsGetsNoRoleEvenIfOneIsFree) {
  StartMachines(1);
  machines_->CutPower(0);
  RunFor(10s);
  const SlotMap slots = job_->server_oracle().slot_map();
  machines_->SwitchOn(0);
  machines_->CutPower(1);
  RunFor(15s);
  EXPECT_THAT(machines_->voters(), ElementsAre(1, 2, 3));
  EXPECT_EQ(job_->server_oracle().slot_map(), slots);
  ExpectAllIsThere();
}

TEST_F(SpareMachines, TheCoordinatorOfOneThatReturnsNeverLeads) {
  StartMachines(1);
  machines_->CutPower(0);
  RunFor(10s);
  machines_->SwitchOn(0);
  for (int failover = 0; failover < 4; ++failover) {
    RunFor(3s);
    CoordinatorProcess& leader = job_->ActiveCoordinator();
    leader.Kill();
    AwaitProgress();
    EXPECT_NE(&job_->ActiveCoordinator(), &job_->coordinators().front());
    leader.Start();
  }
}

TEST_F(SpareMachines, OldDisksOfTheFirstThreeWaitForTheSpares) {
  StartMachines();
  std::vector<Machines::DiskImage> old_disks;
  for (const size_t machine : {0, 1, 2}) old_disks.push_back(machines_->CopyDisk(machine));
  ReplaceTheFirstThree();
  for (const size_t machine : {3, 4, 5}) machines_->CutPower(machine);
  for (const size_t machine : {0, 1, 2}) {
    machines_->ReplaceDisk(machine, old_disks[machine]);
    machines_->SwitchOn(machine);
  }
  ExpectStandstill();
  for (const size_t machine : {3, 4, 5}) machines_->SwitchOn(machine);
  ExpectAllIsThere();
  EXPECT_THAT(machines_->voters(), ElementsAre(3, 4, 5));
}

// Neither has restarted, and together they are a majority of the first members.
TEST_F(SpareMachines, TwoThatWereCutOffInTurnFoundNothing) {
  StartMachines();
  for (const size_t machine : {0, 1}) {
    machines_->Isolate(machine);
    RunFor(10s);
  }
  for (const size_t machine : {2, 3, 4, 5}) machines_->CutPower(machine);
  for (const size_t machine : {0, 1}) machines_->Reconnect(machine);
  ExpectStandstill();
  for (const size_t machine : {2, 3, 4, 5}) machines_->SwitchOn(machine);
  ExpectAllIsThere();
}

TEST_F(SpareMachines, OneThatDiesAsALearnerGivesWayToTheNext) {
  StartMachines();
  machines_->CutPower(0);
  Await("a learner", [&] { return !machines_->voters().contains(0); });
  machines_->CutPower(3);
  EXPECT_LT(RunAndTimeGaps(15s), 3s);
  EXPECT_THAT(machines_->voters(), ElementsAre(1, 2, 4));
  machines_->CutPower(1);
  ExpectAllIsThere();
}

TEST_F(SpareMachines, NoSeatMovesWhileTheOneBeforeIsEmpty) {
  StartMachines();
  machines_->CutPower(0);
  Await("a seat to move", [&] { return machines_->seats()[3] == EtcdSeat::kSeated; });
  machines_->CutPower(3);
  machines_->SwitchOn(0);
  machines_->Isolate(1);
  RunFor(15s);
  EXPECT_EQ(machines_->seats()[1], EtcdSeat::kSeated);
  machines_->Reconnect(1);
  ExpectAllIsThere();
}

TEST_F(SpareMachines, OneThatIsLostUnusedIsRetiredInTime) {
  StartMachines(1);
  machines_->CutPower(3);
  RunFor(4s);
  machines_->SwitchOn(3);
  RunFor(10s);
  ASSERT_EQ(machines_->seats()[3], EtcdSeat::kSpare);
  machines_->CutPower(3);
  RunFor(10s);
  RestartTheFirstThree();
  ExpectAllIsThere();
  machines_->SwitchOn(3);
  machines_->CutPower(0);
  RunFor(15s);
  EXPECT_THAT(machines_->voters(), ElementsAre(0, 1, 2));
  EXPECT_EQ(world_.counted("slot moved"), 0);
}

TEST_F(SpareMachines, OneThatHasYetToStartIsNotRetired) {
  StartMachines(1);
  machines_->CutPower(3);
  for (const size_t machine : {0, 1, 2}) {
    machines_->CutPower(machine);
    machines_->SwitchOn(machine);
    RunFor(1500ms);
  }
  RunFor(15s);
  machines_->SwitchOn(3);
  machines_->CutPower(0);
  RunFor(10s);
  EXPECT_THAT(machines_->voters(), ElementsAre(1, 2, 3));
}

TEST_F(SpareMachines, OneThatIsLateIsAwaitedUntilItIsGivenUpAndAgainOnceItIsBack) {
  StartMachines(1);
  machines_->CutPower(3);
  RestartTheFirstThree();
  ExpectStandstill();
  machines_->GoOnWithout(3);
  RunFor(15s);
  RestartTheFirstThree();
  ExpectAllIsThere();

  machines_->SwitchOn(3);
  RunFor(3s);
  machines_->CutPower(3);
  RestartTheFirstThree();
  ExpectStandstill();
  machines_->SwitchOn(3);
  ExpectAllIsThere();
  machines_->CutPower(0);
  RunFor(10s);
  EXPECT_THAT(machines_->voters(), ElementsAre(1, 2, 3));
}

TEST_F(SpareMachines, AnOutageOfAllLinksUsesNoneUp) {
  StartMachines();
  const size_t holder = job_->ActiveCoordinator().name().back() - 'a';
  const size_t late = (holder + 1) % Machines::kCount;
  for (size_t machine = 0; machine < machines_->count(); ++machine) {
    if (machine != holder) machines_->Isolate(machine);
  }
  RunFor(65s);
  machines_->Reconnect((holder + 2) % Machines::kCount);
  machines_->Reconnect(3);
  RunFor(3s);
  for (const size_t machine : {late, size_t{4}, size_t{5}}) machines_->Reconnect(machine);
  RunFor(10s);
  ExpectAllIsThere();
  EXPECT_EQ(world_.counted("slot moved"), 0);
  EXPECT_THAT(job_->etcd().record().successions(), testing::IsEmpty());
  EXPECT_THAT(job_->etcd().record().slot_map().releases(), testing::IsEmpty());
}

TEST_F(SpareMachines, OneInTheLostZoneIsPreferredAndACrowdedZoneIsNamed) {
  plan_.zones = {"a", "b", "c", "a", "b"};
  StartMachines(2);
  machines_->CutPower(1);
  RunFor(10s);
  EXPECT_THAT(machines_->voters(), ElementsAre(0, 2, 4));
  machines_->CutPower(2);
  RunFor(10s);
  EXPECT_THAT(
      job_->ActiveCoordinator().Status().warnings(),
      testing::Contains(testing::StartsWith("losing zone a would stop the job, since etcd")));
  for (const size_t machine : {0, 3, 4}) machines_->CutPower(machine);
  for (const size_t machine : {0, 3, 4}) machines_->SwitchOn(machine);
  ExpectAllIsThere();
}

// Each episode takes a member's machine away, and strikes again at any moment of its replacement.
// Machines return with any disk but one, and in any order. The oracles judge what follows.
TEST_F(SpareMachines, OneGoodDiskIsEnoughWheneverThePowerFails) {
  StartMachines(6);
  Random& random = world_.random();
  std::vector<std::vector<Machines::DiskImage>> old_disks(machines_->count());
  const auto any_voter = [&] {
    std::vector voters(machines_->voters().begin(), machines_->voters().end());
    return random.Among(voters);
  };
  for (int episode = 0; episode < 8; ++episode) {
    SCOPED_TRACE(episode);
    for (size_t i = 0; i < old_disks.size(); ++i) old_disks[i].push_back(machines_->CopyDisk(i));
    const size_t lost = any_voter();
    random.OneIn(2) ? machines_->CutPower(lost) : machines_->Isolate(lost);
    RunFor(random.Between(4500ms, 7s));
    const size_t spoilt = random.OneIn(2) ? lost : any_voter();
    const bool all_go = random.OneIn(2);
    for (size_t i = 0; i < old_disks.size(); ++i) {
      if (all_go || i == spoilt) machines_->CutPower(i);
    }
    machines_->ReplaceDisk(
        spoilt, random.OneIn(3) ? Machines::DiskImage() : random.Among(old_disks[spoilt]));
    for (size_t i = 0; i < old_disks.size(); ++i) {
      world_.After(random.Between(0s, 2s), [this, i] {
        machines_->Reconnect(i);
        machines_->SwitchOn(i);
      });
    }
    RunFor(4s);
    ExpectAllIsThere();
    RunFor(4s);
  }
  EXPECT_GT(world_.counted("etcd's learner promoted"), 0);
}

}  // namespace
}  // namespace paceline::sim

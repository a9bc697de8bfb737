// Moving a running job to another number of shards.
#include <ranges>

#include "core/protocol/timing/resharding.h"
#include "core/protocol/wire/seal.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

// The oracles compare each value, cursor and item of a pass with a job that has no shards.
class Reshard : public Story {
 protected:
  void MoveTo(uint32_t shards) {
    job_->Reshard(shards);
    AwaitMove(shards);
  }

  void AwaitMove(uint32_t shards) {
    Await(
        "the move",
        [&] { return ledger().shards() == shards && version() > ledger().resharded_at(); }, 30s);
    AwaitProgress();
    Observe();
  }

  ReplicaProcess& server(std::string_view name) {
    return *std::ranges::find(job_->replicas(), name, &Process::name);
  }

  // The fence is logged, and the coordinator's swap that would name the new layout has this fate.
  void InterceptHandover(Etcd::Fate fate) {
    job_->etcd().set_filter([this, fate](const Process&, const std::optional<Etcd::Swap>& swap) {
      if (!swap || !ParseRecord(swap->desired).slot_map().has_layout())
        return Etcd::Fate::kAnswered;
      ++handovers_;
      return fate;
    });
  }

  // Leaves the job held, since the coordinator does not hear that the last copy has arrived.
  void RunIntoHold(uint32_t shards) {
    job_->network().set_filter([this](const Process&, const Process&, const Message& message) {
      const pb::Resharding& resharding = ledger().resharding();
      const bool tells =
          resharding.copies() > 0 && message.envelope.filled().round() == resharding.copy().round();
      return tells && IsHeld() ? Network::Verdict::kDrop : Network::Verdict::kPass;
    });
    job_->Reshard(shards);
    Await("the hold", [&] { return IsHeld(); });
  }

  bool IsHeld() {
    const CoordinatorProcess& active = job_->ActiveCoordinator();
    return active.running() &&
           active.Status().waiting_for().find("last changes") != std::string::npos;
  }

  // Returns what puts etcd, the coordinators and the first servers back as they are now.
  std::function<void()> BackUpOldHosts() {
    std::map<ReplicaProcess*, SimulatedDisk::Contents> disks;
    for (ReplicaProcess& replica : job_->replicas()) {
      if (replica.layout() == 0) disks[&replica] = replica.disk().contents();
    }
    return [this, disks, record = job_->etcd().value()] {
      for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.CutPower();
      for (const auto& [replica, disk] : disks) {
        replica->CutPower();
        replica->disk().contents() = disk;
        replica->Start();
      }
      job_->etcd().Restore(record);
      for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Start();
    };
  }

  void ExpectToAwaitTheNewServersAfter(const std::function<void()>& restore) {
    auto later = job_->replicas() | std::views::filter([](const ReplicaProcess& replica) {
                   return replica.layout() == 1;
                 });
    for (ReplicaProcess& replica : later) replica.CutPower();
    restore();
    RunFor(5s);
    EXPECT_THAT(job_->ActiveCoordinator().Status().waiting_for(),
                testing::HasSubstr("the new servers of a reshard"));
    for (ReplicaProcess& replica : later) replica.Start();
    AwaitProgress(30s);
    Observe();
  }

  size_t handovers_ = 0;
};

TEST_F(Reshard, NoStepIsDroppedInAnyModeOnTheWayUpOrDown) {
  plan_.pass_items = 10000;
  plan_.expire_after = 3;
  plan_.habits.cache_percent = 50;
  plan_.habits.sparse_percent = 60;
  plan_.habits.host_group = 1;
  plan_.habits.step_time = 30ms;
  Start(3);
  for (const auto& [bound, shards] : {std::pair{kLockstep, 11U}, {3, 1U}, {kAsync, 3U}}) {
    job_->admin().SetMode(bound);
    MoveTo(shards);
  }
  EXPECT_EQ(world_.counted("step dropped"), 0);
  EXPECT_EQ(world_.counted("whole copy made"), 3);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Reshard, CarriesWhatChangesBetweenTwoCopies) {
  Start(2);
  job_->admin().DeclareTable();
  Quiesce();
  job_->Reshard(3);
  server("s0a.1").set_slowness(Lane::kSnapshot, 300ms);
  Await("the first copy", [&] { return ledger().resharding().copies() == 1; });
  job_->admin().EraseSomeRows();
  job_->admin().Drop("table1");
  job_->admin().DeclareTable();
  Await("the move", [&] { return ledger().shards() == 3; });
  Observe();
  EXPECT_EQ(world_.counted("rows erased"), 1);
  EXPECT_EQ(world_.counted("whole copy made"), 1);
}

TEST_F(Reshard, ABoundedTableIsWithinEachNewShardsPart) {
  plan_.shards = 1;
  plan_.max_rows = 4;
  Start(2);
  for (const uint32_t shards : {4, 2, 3}) {
    Quiesce();
    job_->Reshard(shards);
    Await("the move",
          [&] { return ledger().shards() == shards && version() > ledger().resharded_at(); });
    EXPECT_GT(ledger().pins().tables_changed(), ledger().resharded_at());  // For followers.
    Observe();
    LetWorkersGoOn();
    AwaitProgress();
  }
}

TEST_F(Reshard, TheLastChangesSurviveAPowerCutAtTheHandover) {
  Start(2);
  job_->Reshard(3);
  Await("the handover", [&] { return ledger().shards() == 3; });
  for (Process* server : job_->Servers()) server->CutPower();
  for (Process* server : job_->Servers()) server->Start();
  AwaitMove(3);
}

TEST_F(Reshard, ANewCoordinatorEndsTheHoldAndCopiesAgain) {
  Start(2);
  RunIntoHold(3);
  const uint32_t copies = ledger().resharding().copies();
  job_->ActiveCoordinator().Kill();
  Deliver();
  Await("another copy", [&] { return ledger().resharding().copies() > copies; });
  AwaitMove(3);
  EXPECT_EQ(world_.counted("whole copy made"), 1);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Reshard, TrainingGoesOnSoonIfANewServerDiesInTheHold) {
  Start(2);
  RunIntoHold(3);
  server("s1b.1").CutPower();
  Deliver();
  AwaitProgress(2 * timing::kSilenceInHold);
  EXPECT_EQ(ledger().shards(), 2);
  server("s1b.1").disk().contents() = {};
  server("s1b.1").Start();
  AwaitMove(3);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Reshard, ANewCoordinatorTakesOverTheFence) {
  Start(2);
  InterceptHandover(Etcd::Fate::kLost);
  job_->Reshard(3);
  Await("the fence", [&] { return handovers_ > 0; });
  job_->ActiveCoordinator().Kill();
  job_->etcd().set_filter(nullptr);
  AwaitMove(3);
  EXPECT_EQ(world_.counted("fence taken over"), 1);
}

TEST_F(Reshard, TheOldServersStayFencedThoughEtcdAndEveryCoordinatorForget) {
  Start(2);
  MoveTo(3);
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.CutPower();
  job_->etcd().RollBack(100000);
  Lose(Kind::kHello, nullptr, nullptr);  // The new servers would tell them.
  for (CoordinatorProcess& coordinator : job_->coordinators()) coordinator.Start();
  AwaitProgress(30s);
  Observe();
  EXPECT_GT(world_.counted("fence found after etcd forgot it"), 0);
}

// Of two histories, one that has only quiet rounds since they parted is given up without a word.
TEST_F(Reshard, ItsFenceIsNoQuietRound) {
  Start(2);
  Quiesce();
  std::map<RoundId, pb::Manifest> sealed;
  job_->network().set_filter([&](const Process&, const Process&, const Message& message) {
    if (message.envelope.has_seal()) {
      const auto manifest = Parse<pb::Manifest>(ManifestIn(message));
      sealed[manifest.round()] = manifest;
    }
    return Network::Verdict::kPass;
  });
  job_->Reshard(3);
  Await("the handover", [&] { return ledger().shards() == 3; });
  Deliver();
  const auto manifests = std::views::values(sealed);
  const auto fence = std::ranges::find_if(manifests, &pb::Manifest::fence);
  ASSERT_TRUE(fence != manifests.end());
  EXPECT_GT(sealed.at((*fence).parent()).quiet_rounds(), 0);
  EXPECT_EQ((*fence).quiet_rounds(), 0);
}

TEST_F(Reshard, OldHostsFromABackupDoNotUndoIt) {
  Start(2);
  const auto restore = BackUpOldHosts();
  MoveTo(3);
  restore();
  AwaitProgress(30s);
  Observe();
}

TEST_F(Reshard, OldHostsWaitForTheNextServersOfTheirJobFile) {
  Start(2);
  const auto restore = BackUpOldHosts();
  MoveTo(3);
  for (CoordinatorProcess& coordinator : job_->coordinators())
    coordinator.config().next_layout = job_->next_layout().value();
  ExpectToAwaitTheNewServersAfter(restore);
}

TEST_F(Reshard, OldHostsWaitForTheNextServersOfTheirLedger) {
  Start(2);
  job_->Reshard(3);
  server("s0a.1").Pause();
  Await("the reshard", [&] { return ledger().has_resharding(); });
  AwaitProgress();
  const auto restore = BackUpOldHosts();
  server("s0a.1").Resume();
  AwaitMove(3);
  ExpectToAwaitTheNewServersAfter(restore);
}

TEST_F(Reshard, TheOperatorCanGoOnWithoutANextServer) {
  Start(2);
  job_->Reshard(3);
  server("s0a.1").CutPower();
  Await("the reshard", [&] { return ledger().has_resharding(); });
  Quiesce();
  RunFor(2s);
  BackUpOldHosts()();
  const Version before = version();
  RunFor(5s);
  ASSERT_EQ(version(), before);
  pb::GoOn consent;
  consent.add_without("s0a.1");
  job_->ActiveCoordinator().GoOn(consent);
  LetWorkersGoOn();
  AwaitProgress(30s);
}

TEST_F(Reshard, ACoordinatorThatMissedItLearnsOfItFromTheNewServers) {
  Start(2);
  const std::string before = job_->etcd().value();
  CoordinatorProcess& absent = job_->coordinators().back();
  absent.Pause();
  MoveTo(3);
  job_->Reshard(3);  // The old servers go.
  for (CoordinatorProcess& coordinator : job_->coordinators()) {
    if (&coordinator != &absent) coordinator.CutPower();
  }
  job_->etcd().Restore(before);
  absent.Resume();
  AwaitProgress(30s);
  Observe();
}

TEST_F(Reshard, AnEtcdFromBeforeItNeedsNoOldServer) {
  plan_.shards = 3;
  plan_.spares = 1;
  Start(2);
  job_->admin().Vacate("s2a");
  Await("the spare", [&] { return world_.counted("slot moved") == 1; });
  AwaitProgress();
  const std::string before = job_->etcd().value();
  MoveTo(2);
  job_->Reshard(2);
  job_->etcd().Restore(before);
  AwaitProgress(30s);
  Observe();
}

TEST_F(Reshard, IsGivenUpIfANewServerNeverAnswersAndCanBeRunAgain) {
  Start(2);
  job_->Reshard(3);
  server("s2c.1").Kill();
  Await(
      "the failure", [&] { return !ledger().reshard_failure().empty(); },
      2 * timing::kSilenceInReshard);
  EXPECT_THAT(ledger().reshard_failure(), testing::HasSubstr("s2c.1 does not answer"));
  server("s2c.1").Start();
  MoveTo(3);
}

TEST_F(Reshard, ALateCommandCannotTakeServersThatWereAbandoned) {
  Start(2);
  job_->Reshard(3);
  server("s0a.1").Pause();
  const pb::Layout layout = job_->next_layout().value();
  Await("the reshard", [&] { return ledger().has_resharding(); });
  job_->Reshard(2);
  Await("its end", [&] { return !ledger().has_resharding(); });
  job_->admin().Reshard(layout);
  Observe();
  EXPECT_FALSE(ledger().has_resharding());
}

TEST_F(Reshard, ShardsWithoutRoomGetNoCopy) {
  plan_.shards = 4;
  plan_.capacity_bytes = 1 << 20;
  Start(1);
  job_->admin().DeclareBallast(plan_.capacity_bytes / 5);
  Observe();
  job_->Reshard(1);
  Await("the refusal", [&] { return !ledger().reshard_failure().empty(); });
  EXPECT_THAT(ledger().reshard_failure(), testing::HasSubstr("use more shards"));
  EXPECT_EQ(world_.counted("whole copy made"), 0);
}

TEST_F(Reshard, ACheckpointFromBeforeItRollsTheJobBack) {
  plan_.pass_items = 10000;
  Start(2);
  job_->TakeCheckpoint();
  Await("a checkpoint", [&] { return !job_->checkpoints().empty(); });
  MoveTo(3);
  const Restorer& restorer = job_->StartRestorer(job_->checkpoints().back());
  Await("the rollback", [&] { return !restorer.running(); });
  EXPECT_GT(ledger().rolled_back_at(), ledger().resharded_at());
  AwaitProgress();
  Observe();
}

}  // namespace
}  // namespace paceline::sim

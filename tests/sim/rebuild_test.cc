// A replica that has fallen far behind takes one image at most, and holds nobody up meanwhile.
#include "sim/story.h"

namespace paceline::sim {
namespace {

class Rebuild : public Story {
 protected:
  using Verdict = Network::Verdict;

  // Replicas keep no round unless a peer is known to need it.
  Rebuild() {
    plan_.shards = 1;
    plan_.limits.min_recent_bytes = 1;
    plan_.limits.min_log_bytes = size_t{1} << 30;
  }

  void StartWithoutLogs(int workers) {
    Start(workers);
    for (ReplicaProcess& replica : job_->replicas()) replica.disk().HideLogFromPeers();
  }

  // Counts the images that `replica` has downloaded, and loses the messages that `lose` picks.
  void Watch(const ReplicaProcess& replica,
             std::function<bool(const Process& to, const pb::Envelope&)> lose) {
    job_->network().set_filter([this, &replica, lose = std::move(lose)](
                                   const Process& from, const Process& to, const Message& message) {
      if (&from != &replica) return Verdict::kPass;
      if (message.envelope.image_request().release()) {
        ++images_;
        source_ = &to;
      }
      return lose(to, message.envelope) ? Verdict::kDrop : Verdict::kPass;
    });
  }

  static void Wipe(ReplicaProcess& replica) {
    replica.Kill();
    replica.disk().contents() = {};
    replica.Start();
  }

  void AwaitCatchingUp(const ReplicaProcess& replica, Duration limit = 10s) {
    Await(
        "the replica to catch up",
        [&] { return replica.Report().applied_version() + 1 >= version(); }, limit);
  }

  int images_ = 0;
  const Process* source_ = nullptr;
};

TEST_F(Rebuild, TakesOneImageThoughItsSourceIsSlowToSendTheLaterRounds) {
  StartWithoutLogs(3);
  RunFor(3s);
  ReplicaProcess& wiped = job_->Backup(0, 1);
  bool source_is_busy = true;
  Watch(wiped, [&](const Process& to, const pb::Envelope& envelope) {
    return source_is_busy && &to == source_ && envelope.has_fetch();
  });
  wiped.set_slowness(Lane::kSnapshot, 3s);
  Wipe(wiped);
  Await(
      "the image", [&] { return wiped.Report().applied_version() > 0; }, 30s);
  RunFor(2s);
  EXPECT_FALSE(wiped.Report().caught_up());
  source_is_busy = false;
  AwaitCatchingUp(wiped);
  Await("its word", [&] { return wiped.Report().caught_up(); });
  EXPECT_EQ(images_, 1);
  Observe();
}

TEST_F(Rebuild, IsSparedALongReplayBySnapshotsThoughTheLogIsShort) {
  plan_.limits.max_replay_work = 20'000;
  Start(3);
  const auto snapshots = [&] { return world_.counted("snapshot written"); };
  Await(
      "snapshots", [&] { return snapshots() >= 3 * plan_.replicas; }, 120s);
  EXPECT_LT(snapshots(), version());
  ReplicaProcess& backup = job_->Backup(0, 1);
  backup.Kill();
  backup.Start();
  AwaitCatchingUp(backup);
  EXPECT_EQ(world_.counted("snapshot loaded"), 1);
  Observe();
}

// A large shard's old tables make room for the image, so only its disk has them then.
TEST_F(Rebuild, StartsAgainFromItsDiskIfTheImageBreaksOff) {
  plan_.capacity_bytes = 1 << 20;
  plan_.limits.min_log_bytes = 1;
  StartWithoutLogs(2);
  job_->admin().DeclareBallast(plan_.capacity_bytes * 3 / 10);
  RunFor(3s);
  ReplicaProcess& away = job_->Backup(0, 1);
  const Version before = away.Report().applied_version();
  away.Kill();
  RunFor(40s);
  const auto restarts = [&] { return world_.counted("replica restarted for its tables"); };
  Watch(away, [&](const Process&, const pb::Envelope& envelope) {
    return restarts() == 0 && envelope.image_request().piece() > 1;
  });
  away.Start();
  Await(
      "the restart", [&] { return restarts() > 0; }, 120s);
  EXPECT_GE(away.Report().applied_version() + 2, before);
  EXPECT_GT(away.Report().totals().table_bytes(), plan_.capacity_bytes / 4);
  AwaitCatchingUp(away);
  job_->Backup(0, &job_->Backup(0, 1) == &away ? 2 : 1).Kill();
  AwaitProgress();
  Observe();
}

TEST_F(Rebuild, TakesOneImageThoughAPieceTakesMinutesToCross) {
  StartWithoutLogs(1);
  for (int i = 0; i < 6; ++i) job_->admin().DeclareBallast(200'000);
  Await("the tables", [&] { return job_->admin().idle(); });
  Quiesce();
  ReplicaProcess& wiped = job_->Backup(0, 1);
  Watch(wiped, [](const Process&, const pb::Envelope&) { return false; });
  job_->network().set_bandwidth(wiped, {.bytes_per_second = 3000});
  Wipe(wiped);
  AwaitCatchingUp(wiped, 500s);
  EXPECT_EQ(images_, 1);
}

TEST_F(Rebuild, TakesOneImageThoughSavingItTakesMinutes) {
  StartWithoutLogs(3);
  RunFor(3s);
  ReplicaProcess& wiped = job_->Backup(0, 1);
  Watch(wiped, [&](const Process&, const pb::Envelope& envelope) {
    if (envelope.image_request().release()) wiped.DelayNextWork(Lane::kSnapshot, 90s);
    return false;
  });
  Wipe(wiped);
  Await("the download", [&] { return images_ == 1; });
  RunFor(89s);
  ASSERT_EQ(wiped.Report().applied_version(), 0);
  AwaitCatchingUp(wiped);
  EXPECT_EQ(images_, 1);
  Observe();
}

TEST_F(Rebuild, TakesNoImageWhileOnePeerHasTheRounds) {
  plan_.limits.min_recent_bytes = size_t{1} << 20;
  Start(3);
  ReplicaProcess& late = job_->Backup(0, 1);
  late.Kill();
  RunFor(1s);
  // As a peer would that has just been rebuilt itself.
  Message refusal;
  refusal.envelope.mutable_rounds()->set_fetched(true);
  refusal.envelope.mutable_rounds()->set_too_old(true);
  refusal.envelope.mutable_rounds()->set_era(job_->Primary(0).Report().era());
  job_->network().Cut(late, job_->Primary(0));
  job_->network().Cut(late, job_->Backup(0, 2));
  late.Start();
  RunFor(400ms);
  job_->network().MendAll();
  late.Receive(job_->Backup(0, 2).sender(), refusal);
  AwaitCatchingUp(late);
  EXPECT_EQ(world_.counted("image piece sent"), 0);
}

// With no majority the version stands still, and a restart may lay the rows out in another order.
TEST_F(Rebuild, StartsAgainIfItsSourceHasMadeAnotherImageOfTheSameVersion) {
  StartWithoutLogs(2);
  ReplicaProcess& source = job_->Primary(0);
  ReplicaProcess& slow = job_->Backup(0, 1);
  ReplicaProcess& other = job_->Backup(0, 2);
  Quiesce();
  std::map<const Process*, int> beginnings;
  std::set<const Process*> stuck = {&slow, &other};
  std::set<const Process*> have_headers;
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const pb::ImageRequest& request = message.envelope.image_request();
    if (!message.envelope.has_image_request() || request.release()) return Verdict::kPass;
    if (request.piece() == 0) {
      ++beginnings[&from];
      return Verdict::kPass;
    }
    have_headers.insert(&from);
    return stuck.contains(&from) ? Verdict::kDrop : Verdict::kPass;
  });
  Wipe(slow);
  Wipe(other);
  Await("a header", [&] { return have_headers.contains(&slow); });
  slow.Pause();
  source.Kill();
  source.Start();
  Wipe(other);
  RunFor(10ms);
  have_headers.clear();
  Await("a new image", [&] { return have_headers.contains(&other); });
  beginnings.clear();
  stuck.erase(&slow);
  slow.Resume();
  AwaitCatchingUp(slow);
  EXPECT_GT(beginnings[&slow], 0);
  Deliver();
  LetWorkersGoOn();
  AwaitProgress(30s);
  Observe();
}

TEST_F(Rebuild, AReplicaThatNeedsAnImageIsNotMadePrimary) {
  plan_.limits.max_recent_bytes = 1;
  StartWithoutLogs(3);
  ReplicaProcess& primary = job_->Primary(0);
  ReplicaProcess& behind = job_->Backup(0, 1);
  ReplicaProcess& other = job_->Backup(0, 2);
  job_->network().Cut(primary, behind);
  job_->network().Cut(other, behind);
  RunFor(3s);
  Lose(pb::Envelope::kImagePiece);
  job_->network().MendAll();
  Await("the download", [&] { return world_.counted("image piece sent") > 0; });
  // A stall of the machine that the other two share.
  primary.Pause();
  other.Pause();
  RunFor(700ms);
  primary.Resume();
  other.Resume();
  AwaitProgress(1s);
  EXPECT_NE(&job_->Primary(0), &behind);
}

}  // namespace
}  // namespace paceline::sim

// Servers behind links that are full, lossy or cut.
#include <algorithm>
#include <bit>

#include "sim/story.h"

namespace paceline::sim {
namespace {

class ServerLinks : public Story {
 protected:
  using Verdict = Network::Verdict;

  ServerLinks() { plan_.limits.min_recent_bytes = 1; }

  int64_t Events(std::string_view kind) {
    return std::ranges::count(ledger().events(), kind, &pb::Event::kind);
  }
  uint64_t Saved() {
    uint64_t saved = 0;
    for (const Worker& each : job_->workers()) saved += each.saved();
    return saved;
  }
  uint64_t SavedIn(Duration time) {
    const uint64_t before = Saved();
    RunFor(time);
    return Saved() - before;
  }
  void LimitReplicas(const Bandwidth& bandwidth) {
    for (const Process& replica : job_->replicas()) {
      job_->network().set_bandwidth(replica, bandwidth);
    }
  }
  void ExpectNoFalseAlarm() {
    EXPECT_EQ(world_.counted("primary changed"), 0);
    EXPECT_EQ(world_.counted("coordinator changed"), 0);
    EXPECT_EQ(world_.counted("image piece sent"), 0);
  }
  void AwaitCatchingUp(const ReplicaProcess& replica, Duration limit = 10s) {
    Await(
        "the replica to catch up",
        [&] { return replica.Report().applied_version() + 1 >= version(); }, limit);
  }

  // A delta takes seconds, and one small packet in twenty is dropped.
  static constexpr Bandwidth kFull{.bytes_per_second = 500, .loss_percent = 5};
};

TEST_F(ServerLinks, ThatAreFullCauseNoFalseAlarm) {
  Start(12);
  LimitReplicas(kFull);
  EXPECT_GT(SavedIn(300s), 100);
  EXPECT_GT(world_.counted("retransmission timeout"), 1000);
  ExpectNoFalseAlarm();
  EXPECT_EQ(world_.counted("round abandoned"), 0);
}

TEST_F(ServerLinks, ThatAreFullDelayFindingAPausedPrimaryOnlyByTheGrace) {
  Start(12);
  LimitReplicas(kFull);
  RunFor(30s);
  ReplicaProcess& primary = job_->Primary(0);
  primary.Pause();
  Await(
      "a new primary", [&] { return &job_->Primary(0) != &primary; },
      700ms + timing::kFullQueueGrace);
  AwaitProgress(120s);
}

TEST_F(ServerLinks, ThatAreFullDoNotDelayFindingAPausedCoordinator) {
  Start(12);
  LimitReplicas(kFull);
  RunFor(30s);
  job_->ActiveCoordinator().Pause();
  Await(
      "a takeover", [&] { return world_.counted("coordinator changed") == 1; }, 700ms);
  AwaitProgress(120s);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
}

TEST_F(ServerLinks, APeerVouchesForAPrimaryWhoseConnectionStalls) {
  Start(3);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const bool lost = message.envelope.has_relay() ||
                      (message.envelope.has_replica_beat() && &from == &job_->replica(0, 0));
    return lost ? Verdict::kDrop : Verdict::kPass;
  });
  RunFor(2s);
  ExpectNoFalseAlarm();
  Await(
      "an end to that", [&] { return world_.counted("primary changed") == 1; }, 1s);
}

TEST_F(ServerLinks, ThatAreFullMayStallOneWorkersConnectionThreeTimesRunning) {
  plan_.bound = kLockstep;
  Start(4);
  job_->network().set_weather({.latency = 10ms});
  RunFor(2s);
  Lose(pb::Envelope::kReceipt, &job_->Primary(0), &worker(0));
  RunFor(1600ms);
  ExpectNoFalseAlarm();
  Await(
      "an end to that", [&] { return world_.counted("primary changed") == 1; }, 1400ms);
  EXPECT_EQ(deaths(), 0);
}

TEST_F(ServerLinks, ThatAreFullMayStallAPrimarysGreetingsAndThenItsBeats) {
  Start(3);
  job_->network().set_weather({.latency = 10ms});
  RunFor(2s);
  const Process* primary = &job_->Primary(0);
  Quiesce();
  job_->network().set_filter([&](const Process&, const Process& to, const Message&) {
    return &to == primary ? Verdict::kDrop : Verdict::kPass;
  });
  RunFor(600ms);
  job_->network().set_filter([&](const Process& from, const Process&, const Message&) {
    return &from == primary ? Verdict::kDrop : Verdict::kPass;
  });
  RunFor(420ms);
  Deliver();
  RunFor(1s);
  ExpectNoFalseAlarm();
}

TEST_F(ServerLinks, ThatAreFullMayStallAPrimarysBeatsAndThenItsPulsesTwice) {
  Start(3);
  job_->network().set_weather({.latency = 10ms});
  RunFor(2s);
  Quiesce();
  const Process* primary = &job_->Primary(0);
  const Duration pulses_stall = world_.now() + 600ms;
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    const bool lost = !message.envelope.has_pulse() || world_.now() > pulses_stall;
    return &from == primary && lost ? Verdict::kDrop : Verdict::kPass;
  });
  RunFor(1100ms);
  Deliver();
  RunFor(1s);
  ExpectNoFalseAlarm();
}

TEST_F(ServerLinks, ANewPrimaryMayHearNothingButTheSlicesThatAreSentAgain) {
  plan_.shards = 1;
  plan_.bound = kAsync;
  plan_.habits.read_percent = 0;
  plan_.settings.set_window(2);
  Start(8);
  job_->network().set_weather({.latency = 10ms});
  RunFor(2s);
  job_->Primary(0).Pause();
  LimitReplicas({.bytes_per_second = 3000, .queue = 10ms});
  RunFor(1s);
  EXPECT_GT(SavedIn(10s), 8);
  EXPECT_EQ(world_.counted("primary changed"), 1);
  EXPECT_EQ(world_.counted("coordinator changed"), 0);
}

TEST_F(ServerLinks, APrimaryIsReachedThroughWhicheverPeerItHears) {
  Start(3);
  const uint64_t whole = SavedIn(10s);
  const Process& primary = job_->Primary(0);
  job_->network().Cut(job_->ActiveCoordinator(), primary);
  for (const size_t offset : {1, 2}) {
    job_->network().Cut(job_->Backup(0, offset), primary);
    EXPECT_GE(SavedIn(10s), whole * 9 / 10);
    job_->network().Mend(job_->Backup(0, offset), primary);
  }
  ExpectNoFalseAlarm();
}

TEST_F(ServerLinks, APrimaryThatIsShortOfMemoryIsNotTimedAgainstOneThatIsNot) {
  plan_.limits.staging_bytes = 2000;
  Start(4);
  LimitReplicas({.bytes_per_second = 2000});
  EXPECT_GT(SavedIn(120s), 100);
  ExpectNoFalseAlarm();
}

TEST_F(ServerLinks, APrimarysFirstAnswerMayTakeSeconds) {
  Start(1);
  const Process* primary = &job_->Primary(0);
  job_->network().set_filter([&](const Process& from, const Process& to, const Message& message) {
    const bool lost = &from == primary && &to != &worker(0) && message.envelope.has_receipt();
    return lost ? Verdict::kDrop : Verdict::kPass;
  });
  for (const char* name : {"w1", "w2", "w3"}) job_->StartWorker(name, plan_.habits);
  RunFor(2s);
  Deliver();
  AwaitProgress();
  ExpectNoFalseAlarm();
  EXPECT_EQ(deaths(), 0);
}

TEST_F(ServerLinks, AComplaintDoesNotGrowWhileItsWorkerStalls) {
  Start(1);
  const Process* primary = &job_->Primary(0);
  bool blames_primary = false;
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    for (const auto& entry : message.envelope.client_beat().unreached()) {
      blames_primary = blames_primary || std::has_single_bit(entry.slots());
    }
    return &from == primary && message.envelope.has_receipt() ? Verdict::kDrop : Verdict::kPass;
  });
  Await("a complaint", [&] { return blames_primary; });
  worker(0).Pause();
  Deliver();
  RunFor(280ms);
  ExpectNoFalseAlarm();
}

TEST_F(ServerLinks, AHolderThatReplicasHearIsGivenLongerWhileEtcdHasBeenSlow) {
  Start(3);
  const Process& holder = job_->ActiveCoordinator();
  const auto stall = [&](Duration time) {
    job_->etcd().CutOff(holder);
    RunFor(time);
    job_->etcd().Reconnect(holder);
    RunFor(500ms);
  };
  job_->network().set_weather({.latency = 60ms});
  RunFor(1s);
  stall(800ms);
  ExpectNoFalseAlarm();

  job_->network().set_weather({});
  RunFor(60s);
  stall(600ms);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
}

TEST_F(ServerLinks, APrimaryIsReplacedIfItsDeltaCrawlsWhileItsNeighboursDoNot) {
  plan_.shards = 3;
  Start(3);
  const ReplicaProcess& primary = job_->Primary(0);
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    if (&from == &primary && message.envelope.has_rounds()) {
      job_->network().set_bandwidth(primary, {.bytes_per_second = 30, .queue = 1s});
    }
    return Verdict::kPass;
  });
  const auto says_why = [](const pb::Event& event) {
    return event.text().find("much slower than others") != std::string::npos;
  };
  Await(
      "a failover", [&] { return std::ranges::any_of(ledger().events(), says_why); }, 5s);
}

enum class Link : uint8_t {
  kPrimaryToBackup,
  kBackups,
  kPrimaryToHolder,
  kBackupToHolder,
  kStandby
};

class OneCutLink : public ServerLinks,
                   public testing::WithParamInterface<std::tuple<Link, int64_t>> {
 protected:
  std::pair<Process*, Process*> Ends(Link link) {
    Process* holder = &job_->ActiveCoordinator();
    switch (link) {
      case Link::kPrimaryToBackup:
        return {&job_->Primary(0), &job_->Backup(0, 1)};
      case Link::kBackups:
        return {&job_->Backup(0, 1), &job_->Backup(0, 2)};
      case Link::kPrimaryToHolder:
        return {&job_->Primary(0), holder};
      case Link::kBackupToHolder:
        return {&job_->Backup(0, 1), holder};
      default:
        return {holder, &job_->coordinators()[holder == &job_->coordinators()[0] ? 1 : 0]};
    }
  }
};

TEST_P(OneCutLink, CostsNoPaceAndNoFailover) {
  plan_.bound = std::get<1>(GetParam());
  Start(8);
  const uint64_t whole = SavedIn(60s);
  const auto [one, other] = Ends(std::get<0>(GetParam()));
  job_->network().CutLink(*one, *other);
  job_->network().Break(*one, other->peer());
  EXPECT_GE(SavedIn(60s), whole * 95 / 100);
  for (const ReplicaProcess& replica : job_->replicas()) AwaitCatchingUp(replica, 300ms);
  ExpectNoFalseAlarm();
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Between, OneCutLink,
                         testing::Combine(testing::Values(Link::kPrimaryToBackup, Link::kBackups,
                                                          Link::kPrimaryToHolder,
                                                          Link::kBackupToHolder, Link::kStandby),
                                          testing::Values(kLockstep, 3)));

class LaggingBackup : public ServerLinks {
 protected:
  void PauseABackupFor(Duration time) {
    ReplicaProcess& backup = job_->Backup(0, 1);
    job_->network().CutLink(backup, job_->Primary(0));
    backup.Pause();
    RunFor(time);
    job_->network().MendAll();
    backup.Resume();
    AwaitCatchingUp(backup);
    AwaitProgress();
    Observe();
  }
  void HideLogs() {
    for (ReplicaProcess& replica : job_->replicas()) replica.disk().HideLogFromPeers();
  }
};

TEST_F(LaggingBackup, GivesNoTurnToAReadThatWasCancelledWhileItWaited) {
  plan_.shards = 1;
  Start(2);
  Quiesce();
  ReplicaProcess& backup = job_->Backup(0, 1);
  const uint64_t reads = backup.Report().totals().reads();
  Message read;
  pb::ReadRequest& request = *read.envelope.mutable_read_request();
  request.set_id(1'000'000);
  request.set_seen_version(version() + 1);
  request.set_answer_bytes(1);
  job_->network().Send(worker(0), backup.peer(), read);
  RunFor(10ms);
  request.set_end(pb::ReadRequest::CANCELLED);
  job_->network().Send(worker(0), backup.peer(), read);
  RunFor(10ms);
  LetWorkersGoOn();
  RunFor(1s);
  ASSERT_GT(backup.Report().applied_version(), request.seen_version());
  EXPECT_EQ(backup.Report().totals().reads(), reads);
}

TEST_F(LaggingBackup, IsKeptItsRoundsInMemory) {
  Start(3);
  HideLogs();
  PauseABackupFor(20s);
  ExpectNoFalseAlarm();
}

TEST_F(LaggingBackup, GetsFromTheLogWhatMemoryCannotHold) {
  plan_.limits.max_recent_bytes = 1;
  Start(3);
  PauseABackupFor(60s);
  EXPECT_GT(world_.counted("rounds read from the log"), 0);
  ExpectNoFalseAlarm();
}

TEST_F(LaggingBackup, IsKeptTheLogPastOneSnapshot) {
  plan_.limits.max_recent_bytes = 1;
  plan_.limits.min_log_bytes = size_t{512} << 10;
  plan_.shards = 1;
  Start(3);
  const auto snapshots = [&] { return world_.counted("snapshot written"); };
  ReplicaProcess& backup = job_->Backup(0, 1);
  RunFor(3s);
  backup.Kill();
  Await(
      "both peers' snapshots", [&] { return snapshots() == 2; }, 25s);
  RunFor(200ms);
  backup.Start();
  AwaitCatchingUp(backup);
  ExpectNoFalseAlarm();
}

TEST_F(LaggingBackup, RebuildsOnceItsRoundsOutgrowMemoryAndSaysSo) {
  Start(3);
  HideLogs();
  pb::Capacity capacity;
  capacity.set_memory(100'000);
  for (ReplicaProcess& replica : job_->replicas()) replica.set_capacity(capacity);
  PauseABackupFor(20s);
  EXPECT_EQ(Events("rebuild"), 1);
  job_->ActiveCoordinator().Kill();
  AwaitProgress();
  EXPECT_EQ(Events("rebuild"), 1);
}

TEST_F(LaggingBackup, IsNotSentASecondCopyOfWhatIsArriving) {
  Start(3);
  Quiesce();
  job_->network().set_bandwidth(job_->Backup(0, 1), {.bytes_per_second = 500});
  const uint64_t fetched = world_.counted("rounds fetched");
  LetWorkersGoOn();
  RunFor(20s);
  Quiesce();
  EXPECT_LT(job_->Backup(0, 1).Report().applied_version() + 10, version());
  EXPECT_EQ(world_.counted("rounds fetched"), fetched);
}

}  // namespace
}  // namespace paceline::sim

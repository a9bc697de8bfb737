// Time in which a worker could not have been heard does not count against it.
#include "core/protocol/timing/replication.h"
#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

class Outage : public WorkerStory {
 protected:
  using Lost = std::function<bool(const Process& from, const Process& to)>;

  bool IsWorker(const Process& process) {
    return std::ranges::any_of(job_->workers(), [&](const Worker& it) { return &it == &process; });
  }

  void LoseFor(Duration time, const Lost& lost) {
    job_->network().set_filter([&](const Process& from, const Process& to, const Message&) {
      return lost(from, to) ? Network::Verdict::kDrop : Network::Verdict::kPass;
    });
    RunFor(time);
    Deliver();
  }

  // The active coordinator still hears one replica of each shard, as it would those of its machine.
  void IsolateServersFor(Duration time) {
    std::set<const Process*> machine = {&job_->ActiveCoordinator()};
    for (uint32_t shard = 0; shard < plan_.shards; ++shard) machine.insert(&job_->Backup(shard, 1));
    LoseFor(time, [&](const Process& from, const Process& to) {
      return !machine.contains(&from) || !machine.contains(&to);
    });
  }

  // Its dial went into the outage, and the next is answered.
  void DelayReturnOf(const Worker& late) {
    LoseFor(timing::kConnectionUnanswered,
            [&](const Process& from, const Process& to) { return &from == &late || &to == &late; });
  }

  void IsolateServersForLong() {
    plan_.settings.set_start_timeout(5);
    Start(4);
    IsolateServersFor(30s);
    DelayReturnOf(worker(0));
  }

  void BreakAllWorkersConnections() {
    Start(4);
    const auto lost = [&](const Process& from, const Process& to) {
      return IsWorker(from) || IsWorker(to);
    };
    LoseFor(timing::kConnectionUnanswered, lost);
    for (const Worker& each : job_->workers()) {
      job_->network().Disconnect(job_->ActiveCoordinator(), each.peer());
    }
    LoseFor(30s, lost);
    DelayReturnOf(worker(0));
  }

  void ExpectNoLoss() {
    AwaitProgress();
    EXPECT_EQ(deaths(), 0) << Events();
    for (const Worker& each : job_->workers()) EXPECT_EQ(each.dropped(), 0);
    Observe();
  }
};

TEST_F(Outage, OfTheServersNetworkCostsALoneWorkerNoStep) {
  Start(1);
  IsolateServersFor(15s);
  DelayReturnOf(worker(0));
  ExpectNoLoss();
}

TEST_F(Outage, OfTheServersNetworkCostsNoStepHoweverLongItLasts) {
  SetImpatientLockstep();
  IsolateServersForLong();
  ExpectNoLoss();
}

TEST_F(Outage, ThatBreaksTheConnectionsOfAllWorkersCostsNoStep) {
  SetImpatientLockstep();
  BreakAllWorkersConnections();
  ExpectNoLoss();
}

TEST_F(Outage, DoesNotSaveAWorkerThatDiedInIt) {
  SetImpatientLockstep();
  Start(4);
  IsolateServersFor(5s);
  worker(0).CutPower();
  IsolateServersFor(5s);
  AwaitProgress();
  EXPECT_EQ(deaths(), 1) << Events();
}

TEST_F(Outage, ThatNoWorkerReturnsFromEndsInTheirDeaths) {
  plan_.settings.set_start_timeout(30);
  Start(2);
  for (Worker& each : job_->workers()) each.CutPower();
  Await(
      "their deaths", [&] { return deaths() == 2; }, 60s);
}

TEST_F(Outage, IsNotWhatKilledWorkersAreTakenFor) {
  Start(2);
  for (Worker& each : job_->workers()) each.Kill();
  Await(
      "their deaths", [&] { return deaths() == 2; }, 12s);
}

// The same with the default timeouts, in each mode.
class DefaultOutage : public Outage, public testing::WithParamInterface<int64_t> {
 protected:
  DefaultOutage() { plan_.bound = GetParam(); }
};

TEST_P(DefaultOutage, OfTheServersNetworkCostsNoStep) {
  IsolateServersForLong();
  ExpectNoLoss();
}

TEST_P(DefaultOutage, ThatBreaksAllConnectionsCostsNoStep) {
  BreakAllWorkersConnections();
  ExpectNoLoss();
}

TEST_P(DefaultOutage, DoesNotSaveAWorkerThatDiedInIt) {
  Start(4);
  IsolateServersFor(5s);
  worker(0).CutPower();
  IsolateServersFor(5s);
  RunFor(15s);
  EXPECT_EQ(deaths(), 1) << Events();
  AwaitProgress();
}

TEST_P(DefaultOutage, OfMostWorkersMachinesForASecondCostsNoStep) {
  Start(20);
  for (int i = 2; i < 20; ++i) worker(i).Pause();
  RunFor(1200ms);
  for (int i = 2; i < 20; ++i) worker(i).Resume();
  ExpectNoLoss();
}

INSTANTIATE_TEST_SUITE_P(Modes, DefaultOutage, testing::Values(kLockstep, 3, kAsync));

}  // namespace
}  // namespace paceline::sim

// Machines whose own transfers keep their other connections out of a full link.
#include <set>

#include "sim/worker_story.h"

namespace paceline::sim {
namespace {

using Verdict = Network::Verdict;

class Crowding : public WorkerStory {
 protected:
  // Three retransmissions.
  static constexpr Duration kLockOut = 1400ms;

  uint64_t failovers() const { return world_.counted("primary changed"); }

  // Its last beat says nothing of the upload.
  void LoseBeatsFromNextUpload(uint64_t bytes_per_second) {
    SetImpatientLockstep();
    plan_.habits.read_percent = 0;
    Start(3);
    Await("a step", [&] { return worker(0).computing() && worker(0).pending() == 0; });
    slowed_.insert(&worker(0));
    job_->network().set_bandwidth(worker(0), {.bytes_per_second = bytes_per_second, .queue = 1s});
    Lose(pb::Envelope::kClientBeat, &worker(0));
  }

  void StartOnFullLinks(uint64_t read_percent) {
    plan_.habits.read_percent = read_percent;
    plan_.shards = 1;
    plan_.bound = kAsync;
    Start(3);
    job_->network().set_weather({.latency = 10ms});
    RunFor(2s);
  }

  // From the primary's next message of that kind, those that are sent such messages receive them
  // slowly, and all that the primary sends to the others is lost.
  void CrowdPrimaryWith(Kind kind, uint64_t bytes_per_second, bool coordinators_hear = false) {
    job_->network().set_filter([=, this, &primary = job_->Primary(0)](
                                   const Process& from, const Process& to, const Message& message) {
      if (&from != &primary) return Verdict::kPass;
      if (message.envelope.body_case() == kind && SizeOf(message.payload) > 150) {
        slowed_.insert(&to);
        job_->network().set_bandwidth(to, {bytes_per_second, /*queue=*/1s});
      }
      if (coordinators_hear && message.envelope.has_replica_beat()) return Verdict::kPass;
      const bool is_other = IsSession(to.peer()) == (kind == pb::Envelope::kRounds);
      return is_other && !slowed_.empty() ? Verdict::kDrop : Verdict::kPass;
    });
    Await("a transfer", [&] { return !slowed_.empty(); });
  }

  void Relieve() {
    for (const Process* process : slowed_) job_->network().set_bandwidth(*process, {});
    Deliver();
    AwaitProgress();
  }

 private:
  std::set<const Process*> slowed_;
};

TEST_F(Crowding, AWorkerLivesWhileItsUploadArrives) {
  LoseBeatsFromNextUpload(500);
  RunFor(kLockOut);
  Relieve();
  EXPECT_EQ(deaths(), 0) << Events();
}

TEST_F(Crowding, AWorkerThatIsPausedInItsUploadIsFoundAsSoonAsAny) {
  LoseBeatsFromNextUpload(500);
  Await("a push", [&] { return worker(0).pending() > 0; });
  RunFor(20ms);
  worker(0).Pause();
  Await(
      "its death", [&] { return deaths() == 1; }, 700ms);
}

TEST_F(Crowding, AnUploadWithoutEndDoesNotExcuseAWorkersSilence) {
  LoseBeatsFromNextUpload(20);
  Await(
      "its death", [&] { return deaths() == 1; }, timing::kLongestCrowding + 1s);
}

TEST_F(Crowding, APrimaryThatNoServerHearsStaysWhileItsAnswerArrives) {
  StartOnFullLinks(/*read_percent=*/100);
  CrowdPrimaryWith(pb::Envelope::kReadReply, 200);
  RunFor(kLockOut);
  Relieve();
  EXPECT_EQ(failovers(), 0) << Events();
}

TEST_F(Crowding, AnAnswerWithoutEndDoesNotExcuseAPrimarysSilence) {
  StartOnFullLinks(/*read_percent=*/100);
  CrowdPrimaryWith(pb::Envelope::kReadReply, 20);
  const auto is_given_up = [&] {
    return !job_->ActiveCoordinator().Status().replicas(0).reachable();
  };
  Await("the primary to be given up", is_given_up, timing::kLongestCrowding + 100ms);
}

TEST_F(Crowding, APrimaryThatNoBackupHearsStaysWhileItsAnswerArrives) {
  StartOnFullLinks(/*read_percent=*/100);
  CrowdPrimaryWith(pb::Envelope::kReadReply, 150, /*coordinators_hear=*/true);
  RunFor(kLockOut);
  Relieve();
  EXPECT_EQ(failovers(), 0) << Events();
}

TEST_F(Crowding, APrimaryThatNoWorkerHearsStaysWhileItsDeltaArrives) {
  StartOnFullLinks(/*read_percent=*/0);
  CrowdPrimaryWith(pb::Envelope::kRounds, 150);
  RunFor(2 * kLockOut);
  Relieve();
  EXPECT_EQ(failovers() + deaths(), 0) << Events();
}

TEST_F(Crowding, ADeltaWithoutEndDoesNotExcuseAPrimaryThatNoWorkerHears) {
  StartOnFullLinks(/*read_percent=*/0);
  CrowdPrimaryWith(pb::Envelope::kRounds, 20);
  Await(
      "a failover", [&] { return failovers() == 1; }, timing::kLongestCrowding + 2s);
}

}  // namespace
}  // namespace paceline::sim

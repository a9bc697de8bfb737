// A snapshot reads as one version on every shard, or says that it is lost.
#include "core/protocol/ledger/pins.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::HasSubstr;

// Is told what to do by its story, and never renews a hold unasked.
class Scorer : public Client {
 public:
  explicit Scorer(const Surroundings& job) : Client(job, "scorer", Role::kOperator, "") {}
  Session& session() { return *session_; }

 private:
  void Advance() override {}
};

class Snapshots : public Story {
 protected:
  void Begin() {
    Start(3);
    std::vector<pb::Node> coordinators;
    for (const Process& coordinator : job_->coordinators()) {
      coordinators.emplace_back().set_name(coordinator.name());
    }
    oracle_.emplace(job_->history(), /*limited=*/false);
    surroundings_.emplace(Surroundings{world_, job_->network(), job_->history(), *oracle_, plan_,
                                       coordinators, aggregators_});
    scorer_.emplace(*surroundings_).Start();
    RunFor(100ms);
  }

  pb::Outcome Ask(uint64_t hold = 0, bool release = false) {
    pb::Command command;
    command.mutable_pin()->set_hold(hold);
    command.mutable_pin()->set_release(release);
    const uint64_t sequence = scorer_->session().Submit(command);
    std::optional<pb::Outcome> outcome;
    Await("a pin", [&] { return outcome || (outcome = scorer_->session().TakeOutcome(sequence)); });
    return outcome.value();
  }

  // Has the oracle compare every table with that version. Returns the error, if there is one.
  std::string Read(Version pinned) {
    Session& session = scorer_->session();
    const std::vector<std::string> names = {kMarks, kStripes, kWeights};
    std::vector<TableKeys> tables;
    tables.reserve(names.size());
    for (const std::string& name : names) tables.push_back(AllKeysOf(name, session.catalog()));
    const ReadPlan plan(tables, plan_.shards);
    const uint64_t id =
        session.reader().Start(plan.queries(), 0, std::nullopt, session.view().version(), pinned);
    std::optional<ReadResult> taken;
    Await(
        "a read", [&] { return taken || (taken = session.TakeRead(id)); }, 30s);
    const ReadResult& result = taken.value();
    if (!result.error.empty()) return result.error;
    for (const auto& reply : result.replies) EXPECT_EQ(reply.value().version(), pinned);
    Rows values;
    const std::vector<Bytes> floats = plan.Assemble(result.answers);
    for (size_t i = 0; i < names.size(); ++i) {
      std::ranges::copy(floats[i].As<float>(), values[names[i]].begin());
    }
    oracle_->OnRead(values, result, pinned);
    return "";
  }

  void Rebuild(ReplicaProcess& replica) {
    replica.Kill();
    replica.disk().contents() = {};
    replica.Start();
    const Version goal = version();
    Await(
        "a rebuild", [&] { return replica.Report().applied_version() >= goal; }, 30s);
    RunFor(2s);
  }

  Aggregators aggregators_;
  std::optional<ClientOracle> oracle_;
  std::optional<Surroundings> surroundings_;
  std::optional<Scorer> scorer_;
};

TEST_F(Snapshots, OfFollowersRideOnTheWorkersRounds) {
  Begin();
  RunFor(2s);
  const auto follow = [&] {
    pb::Command command;
    command.mutable_pin()->set_follower(true);
    const uint64_t sequence = scorer_->session().Submit(command);
    Await(
        "a pin", [&] { return scorer_->session().TakeOutcome(sequence).has_value(); }, 2s);
  };
  int rounds_without_steps = 0;
  for (int i = 0; i < 20; ++i) {
    const double progress = ledger().progress();
    follow();
    rounds_without_steps += ledger().progress() == progress ? 1 : 0;
  }
  EXPECT_LE(rounds_without_steps, 2);

  Quiesce();
  follow();
}

TEST_F(Snapshots, StayAtTheirVersionsThroughFailovers) {
  Begin();
  const Version acknowledged = version();
  const Version first = Ask().pinned();
  EXPECT_GT(first, acknowledged);
  AwaitProgress();
  const Version second = Ask().pinned();
  EXPECT_GT(second, first);
  for (Process* victim : std::array<Process*, 2>{&job_->Primary(0), &job_->ActiveCoordinator()}) {
    victim->Kill();
    AwaitProgress();
    EXPECT_EQ(Read(first), "");
    EXPECT_EQ(Read(second), "");
  }
}

TEST_F(Snapshots, LastWhileOneReplicaHasThemAndThenSaySo) {
  plan_.limits.min_recent_bytes = 1;
  plan_.limits.min_log_bytes = 1;
  Begin();
  const Version pinned = Ask().pinned();
  RunFor(3s);
  for (size_t slot = 0; slot < plan_.replicas; ++slot) {
    EXPECT_EQ(Read(pinned), "");
    Rebuild(job_->replica(0, slot));
  }
  EXPECT_THAT(Read(pinned), HasSubstr("is lost"));
  EXPECT_EQ(Read(Ask().pinned()), "");
}

TEST_F(Snapshots, AreFoundPastAReplicaThatLacksThemAndOneThatIsCutOff) {
  plan_.limits.min_recent_bytes = 1;
  plan_.limits.min_log_bytes = 1;
  Begin();
  const Version pinned = Ask().pinned();
  RunFor(3s);
  Rebuild(job_->replica(0, 1));
  job_->network().CutLink(*scorer_, job_->replica(0, 0));
  EXPECT_EQ(Read(pinned), "");
}

TEST_F(Snapshots, OfAnIdleJobShareAVersionThatNewReplicasServeToo) {
  plan_.limits.min_recent_bytes = 1;
  plan_.limits.min_log_bytes = 1;
  Begin();
  Quiesce();
  const pb::Outcome first = Ask();
  for (int i = 0; i < 50; ++i) Ask(first.sequence());
  for (size_t slot = 0; slot < plan_.replicas; ++slot) Rebuild(job_->replica(0, slot));
  EXPECT_EQ(Ask().pinned(), first.pinned());
  EXPECT_EQ(Read(first.pinned()), "");
}

TEST_F(Snapshots, AreFreedWhenReleasedOrNoLongerRenewed) {
  Begin();
  std::array<pb::Outcome, 3> holds;
  for (pb::Outcome& hold : holds) {
    hold = Ask();
    AwaitProgress();
  }
  const auto& [renewed, forgotten, released] = holds;
  Ask(released.sequence(), /*release=*/true);
  EXPECT_EQ(Read(released.pinned()), kSnapshotLapsed);
  for (int i = 0; i < 4; ++i) {
    RunFor(kPinRenewalInterval);
    EXPECT_EQ(Ask(renewed.sequence()).error(), "");
  }
  EXPECT_EQ(Read(renewed.pinned()), "");
  EXPECT_EQ(Read(forgotten.pinned()), kSnapshotLapsed);
  EXPECT_EQ(ledger().pins().pins_size(), 1);
}

}  // namespace
}  // namespace paceline::sim

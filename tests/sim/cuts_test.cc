// Cuts between groups of machines, which leave a majority of everything in touch.
#include <algorithm>
#include <optional>
#include <tuple>

#include "sim/job/zone_cut.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using From = ZoneCut::From;

constexpr Duration kLongestGap = 1500ms;

class Cuts : public Story {
 protected:
  Cuts() {
    plan_.shards = 3;
    plan_.habits.step_time = 50ms;
  }

  // A new coordinator blames nobody at first.
  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): it calls the base's.
  void Start(int workers) {
    Story::Start(workers);
    RunFor(2s);
  }

  size_t HoldersZone() {
    const auto holder =
        std::ranges::find(job_->coordinators(), job_->ActiveCoordinator().name(), &Process::name);
    return holder - job_->coordinators().begin();
  }

  // The longest for which any one worker has no step saved.
  Duration LongestGapIn(Duration time) {
    const Duration end = world_.now() + time;
    std::vector<std::pair<uint64_t, Duration>> last(job_->workers().size(), {0, world_.now()});
    Duration longest{};
    const auto watch = [&] {
      for (size_t i = 0; i < last.size(); ++i) {
        longest = std::max(longest, world_.now() - last[i].second);
        if (worker(i).saved() != last[i].first) last[i] = {worker(i).saved(), world_.now()};
      }
      return world_.now() >= end;
    };
    Await("the end", watch, 2 * time);
    return longest;
  }

  std::vector<std::string> Warnings() {
    const pb::Status status = job_->ActiveCoordinator().Status();
    return {status.warnings().begin(), status.warnings().end()};
  }
};

enum class Takeover : uint8_t { kNone, kKillMeanwhile, kPauseAfterwards };

// The zone is counted from the active coordinator's.
class AnyCut : public Cuts,
               public testing::WithParamInterface<std::tuple<size_t, int, int, Takeover>> {};

TEST_P(AnyCut, CostsAMomentAndNoWorker) {
  const auto [offset, from, way, takeover] = GetParam();
  Random& random = world_.random();
  plan_.bound = (offset + from + way) % 2 == 0 ? kLockstep : 3;
  Start(4);
  const ZoneCut cut{(HoldersZone() + offset) % 3, static_cast<From>(from),
                    static_cast<ZoneCut::Way>(way), (from + way) % 3 != 0};
  SCOPED_TRACE(cut.Describe());
  const auto mend = cut.Make(*job_);
  if (takeover == Takeover::kKillMeanwhile) {
    world_.After(random.Between(0ms, 600ms), [&holder = job_->ActiveCoordinator()] {
      holder.Kill();
      holder.Start();
    });
  } else if (takeover == Takeover::kPauseAfterwards) {
    world_.After(2s, [this] { job_->ActiveCoordinator().Pause(); });
  }
  EXPECT_LE(LongestGapIn(5s), kLongestGap);
  mend();
  EXPECT_LE(LongestGapIn(1s), kLongestGap / 2);
  EXPECT_EQ(deaths(), 0);
  Observe();
}

INSTANTIATE_TEST_SUITE_P(Zones, AnyCut,
                         testing::Combine(testing::Range<size_t>(0, 3),
                                          testing::Range(0, ZoneCut::kFroms),
                                          testing::Range(0, ZoneCut::kWays),
                                          testing::Values(Takeover::kNone, Takeover::kKillMeanwhile,
                                                          Takeover::kPauseAfterwards)));

TEST_F(Cuts, KeepPrimariesAwayThroughTakeoversAndLetThemHomeOnceMended) {
  plan_.shards_share_hosts = true;
  Start(4);
  const auto mend = ZoneCut{.from = From::kWorkers, .primaries_together = true}.Make(*job_);
  RunFor(3s);
  for (int takeovers = 0; takeovers < 2; ++takeovers) {
    Process& holder = job_->ActiveCoordinator();
    holder.Kill();
    RunFor(1s);
    holder.Start();
    RunFor(20s);
  }
  EXPECT_EQ(world_.counted("primary changed"), 3);
  EXPECT_THAT(Warnings(), Contains(HasSubstr("workers cannot reach s0a and 2 more on host0")));

  mend();
  Await(
      "the handovers", [&] { return world_.counted("primary changed") == 6; }, 17s);
  EXPECT_THAT(Warnings(), IsEmpty());
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Cuts, ThatComeAgainAndAgainAreEachFoundAsSoon) {
  Start(4);
  for (int cuts = 0; cuts < 12; ++cuts) {
    const Process& primary = job_->Primary(0);
    for (const Worker& each : job_->workers()) job_->network().CutLink(each, primary);
    EXPECT_LE(LongestGapIn(3s), kLongestGap);
    job_->network().MendAll();
    RunFor(2s);
  }
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Cuts, LeaveAWorkerTimeToAskAroundEachShard) {
  plan_.bound = kAsync;
  plan_.habits = {.step_time = 200ms, .read_percent = 0};
  plan_.settings.set_window(16);
  Start(8);
  int silent_shards = 0;
  job_->network().set_filter([&](const Process& from, const Process&, const Message& message) {
    if (&from == &worker(0) && message.envelope.has_client_beat()) {
      silent_shards = message.envelope.client_beat().silent_shards_size();
    }
    return Network::Verdict::kPass;
  });
  job_->network().CutLink(worker(0), job_->Primary(0));
  Await("a complaint", [&] { return silent_shards == 1; });
  RunFor(750ms);
  for (size_t slot = 0; slot < 3; ++slot)
    job_->network().CutLink(worker(0), job_->replica(1, slot));
  Await("another", [&] { return silent_shards == 2; });
  Await("the first one's end", [&] { return silent_shards == 1; });
  const auto is_cut_off = [&] {
    return std::ranges::any_of(job_->ActiveCoordinator().Status().workers(),
                               [](const auto& each) { return !each.cut_from().empty(); });
  };
  RunFor(50ms);
  EXPECT_FALSE(is_cut_off());
  Await("a verdict", is_cut_off, 1s);
  Deliver();
}

TEST_F(Cuts, AreNotHeldAgainstAWorkerThatHasYetToTryTheNewPrimary) {
  plan_.bound = 3;
  Start(4);
  job_->network().CutLink(worker(0), job_->Primary(0));
  Await("a new primary", [&] { return world_.counted("primary changed") == 1; });
  worker(0).Pause();
  RunFor(450ms);
  worker(0).Resume();
  RunFor(2s);
  EXPECT_EQ(deaths(), 0);
  Deliver();
}

TEST_F(Cuts, DoNotKeepTheLimitOfAReplicaThatMissedAChangeOfMemory) {
  plan_.capacity_bytes = 1 << 20;
  Start(2);
  const auto limit = [&] {
    uint64_t bytes = 0;
    job_->network().set_filter([&](const Process&, const Process&, const Message& message) {
      const pb::Directive& directive = message.envelope.directive();
      if (directive.stamp() != 0 && directive.shard() == 0) bytes = directive.capacity().memory();
      return Network::Verdict::kPass;
    });
    RunFor(2s);
    Deliver();
    return bytes;
  };
  pb::Capacity less;
  less.set_memory(1 << 19);
  job_->Backup(0, 1).set_capacity(less);
  RunFor(1s);
  job_->Backup(0, 1).Pause();
  EXPECT_EQ(limit(), 1 << 19);
  job_->SetCapacity(1 << 21);
  EXPECT_EQ(limit(), 1 << 21);
}

TEST_F(Cuts, FromEveryPrimaryAWorkerCouldHaveMoveNone) {
  plan_.habits.read_percent = 0;
  Start(4);
  for (const Process& replica : job_->replicas()) job_->network().CutLink(worker(0), replica);
  RunFor(10s);
  EXPECT_EQ(world_.counted("primary changed"), 0);
  EXPECT_EQ(deaths(), 1);
}

TEST_F(Cuts, AreNotReportedForAWorkerThatMissesItsViewsForAMoment) {
  Start(4);
  job_->network().CutLink(worker(0), job_->ActiveCoordinator());
  RunFor(1500ms);
  EXPECT_THAT(Warnings(), IsEmpty());
}

TEST_F(Cuts, BetweenOneWorkerAndTheCoordinatorAreNamedAndMoveNothing) {
  Start(4);
  job_->network().CutLink(worker(0), job_->ActiveCoordinator());
  EXPECT_LE(LongestGapIn(5s), 700ms);
  EXPECT_THAT(Warnings(), Contains(HasSubstr("1 of 4 workers reach the active coordinator only")));
  EXPECT_THAT(worker(0).session().WaitingFor(), testing::Not(HasSubstr("no coordinator")));
  job_->network().MendAll();
  RunFor(1s);
  EXPECT_THAT(Warnings(), IsEmpty());
  EXPECT_EQ(world_.counted("coordinator changed") + deaths(), 0);
}

TEST_F(Cuts, ThatMakeTheCoordinatorDeafToAWorkerAreFoundThoughItsNewsGoesOn) {
  Start(4);
  job_->network().Cut(worker(0), job_->ActiveCoordinator());
  for (int news = 0; news < 30; ++news) {
    job_->admin().SetWindow(4 + news % 2);
    RunFor(100ms);
  }
  EXPECT_EQ(deaths(), 0);
}

TEST_F(Cuts, ThatDeafenAPrimaryBesideADeposedCoordinatorAreFoundSoon) {
  Start(4);
  ZoneCut{HoldersZone(), From::kServers, ZoneCut::Way::kIn}.Make(*job_);
  EXPECT_LE(LongestGapIn(5s), kLongestGap);
}

}  // namespace
}  // namespace paceline::sim

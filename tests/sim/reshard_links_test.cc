// What a reshard sends, and what that costs a job whose links are full.
#include "core/protocol/wire/staging_key.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

class ReshardLinks : public Story {
 protected:
  uint64_t Saved() {
    uint64_t saved = 0;
    for (const Worker& each : job_->workers()) saved += each.saved();
    return saved;
  }

  void AwaitMove(uint32_t shards) {
    Await(
        "the move",
        [&] { return ledger().shards() == shards && version() > ledger().resharded_at(); }, 120s);
    AwaitProgress(60s);
  }
};

TEST_F(ReshardLinks, CopiesLeaveTheWorkersMostOfTheirPaceAndCauseNoFailover) {
  plan_.shards = 1;
  Start(8);
  for (int table = 0; table < 60; ++table) job_->admin().DeclareTable();
  Observe();
  for (const Process& replica : job_->replicas())
    job_->network().set_bandwidth(replica, {.bytes_per_second = 20'000});
  RunFor(5s);
  const auto pace_until = [&](const std::function<bool()>& done) {
    const Duration began = world_.now();
    const uint64_t before = Saved();
    Await("the end of a spell", done, 60s);
    return static_cast<double>(Saved() - before) / ToSeconds(world_.now() - began);
  };
  const double calm = pace_until([&, end = world_.now() + 10s] { return world_.now() >= end; });
  job_->Reshard(8);
  EXPECT_GT(pace_until([&] { return ledger().resharding().copies() > 1; }), 0.83 * calm);
  AwaitMove(8);
  EXPECT_EQ(world_.counted("primary changed"), 0);
  EXPECT_EQ(world_.counted("coordinator changed"), 1);
  EXPECT_EQ(deaths(), 0);
}

// The steps that the pause has held are sent again all at once.
class KeptSteps : public ReshardLinks {
 protected:
  struct Sent {
    size_t alone = 0;
    size_t in_sums = 0;
    size_t in_float32 = 0;
  };

  // The steps that were pushed before the move, as the new servers get them.
  Sent MoveWithFullWindows() {
    plan_.habits.coarsest = Encoding::kInt8;
    plan_.habits.step_time = 20ms;
    Start(4);
    for (const Worker& each : job_->workers()) job_->network().ShareMachine(each, worker(0));
    job_->network().set_bandwidth(worker(0), {.bytes_per_second = 20'000});
    RunFor(1s);
    Sent sent;
    std::optional<Clock> last_kept;
    std::optional<Duration> held_since;
    job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
      const pb::Envelope& envelope = message.envelope;
      if (envelope.has_fill() && envelope.fill().copy().since() != 0 && !held_since)
        held_since = world_.now();
      if (envelope.has_filled() && held_since && world_.now() < *held_since + 500ms)
        return Network::Verdict::kDrop;
      const StagingKey key(envelope.stage().source(), envelope.stage().index());
      if (!envelope.has_stage() || message.payload.empty() || IsSession(key.first))
        return Network::Verdict::kPass;
      if (!to.name().ends_with(".1")) last_kept = std::max(last_kept.value_or(0), ClockOf(key));
      if (!to.name().ends_with(".1") || ClockOf(key) > last_kept) return Network::Verdict::kPass;
      ++(IsGroup(key) ? sent.in_sums : sent.alone);
      for (const Section& section : DecodeSlice(message.payload)) {
        if (section.table == TableIdOf(kWeights) && section.encoding == Encoding::kFloat32)
          ++sent.in_float32;
      }
      return Network::Verdict::kPass;
    });
    job_->Reshard(3);
    AwaitMove(3);
    Deliver();
    Observe();
    return sent;
  }
};

TEST_F(KeptSteps, OfLoneWorkersAreRounded) {
  const Sent sent = MoveWithFullWindows();
  EXPECT_GT(sent.alone, 4);
  EXPECT_EQ(sent.in_float32, 0);
}

TEST_F(KeptSteps, OfOneHostAreSummedAndRounded) {
  plan_.habits.host_group = 1;
  plan_.habits.read_percent = 0;
  const Sent sent = MoveWithFullWindows();
  EXPECT_GT(sent.in_sums, 0);
  EXPECT_EQ(sent.alone, 0);
  EXPECT_EQ(sent.in_float32, 0);
}

}  // namespace
}  // namespace paceline::sim

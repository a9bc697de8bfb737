// Among many shards one is always late. Its last preview stands in, where that keeps P2.
#include "sim/story.h"

namespace paceline::sim {
namespace {

constexpr Duration kStep = 200ms;
constexpr int kWorkers = 4;
constexpr int kWaves = 50;
constexpr std::string_view kOlderPart = "preview read with an older part";

using Verdict = Network::Verdict;

class LateShards : public Story {
 protected:
  LateShards() {
    plan_.shards = 8;
    plan_.habits = {.step_time = kStep,
                    .catches_up = true,
                    .host_group = 1,
                    .trains_tower = true,
                    .previews = true};
  }

  void StartWithLatePrimaries(uint32_t late) {
    late_ = late;
    Start(kWorkers);
    job_->network().set_weather({.latency = 6ms});
    job_->network().set_filter(std::bind_front(&LateShards::Judge, this));
    RunFor(20 * kStep);
  }

  Verdict Judge(const Process& from, const Process& to, Message message) {
    if (resends_) return Verdict::kPass;
    const pb::Preview::Reply& reply = message.envelope.preview().reply();
    if (!IsSession(from.peer()) && reply.shards_size() == 1 && reply.shards(0).index() < late_) {
      Resend(job_->Primary(reply.shards(0).index()), to, std::move(message), lateness_);
      return Verdict::kDrop;
    }
    if (&from == unhinted_ && &to == &job_->Primary(0) && message.envelope.stage().has_hint()) {
      message.envelope.mutable_stage()->clear_hint();
      Resend(*unhinted_, to, message, 0s);
      return Verdict::kDrop;
    }
    return Verdict::kPass;
  }

  void Resend(Process& from, const Process& to, Message message, Duration delay) {
    from.After(delay, [this, &from, &to, message = std::move(message)] {
      resends_ = true;
      job_->network().Send(from, to.peer(), message);
      resends_ = false;
    });
  }

  struct Tally {
    uint64_t steps = 0;
    uint64_t previews = 0;
    uint64_t with_older_parts = 0;
  };

  Tally InNextWaves() {
    const auto now = [&] {
      Tally tally{0, world_.counted("preview read"), world_.counted(kOlderPart)};
      for (const Worker& each : job_->workers()) tally.steps += each.saved();
      return tally;
    };
    const Tally before = now();
    RunFor(kWaves * kStep);
    const Tally after = now();
    return {after.steps - before.steps, after.previews - before.previews,
            after.with_older_parts - before.with_older_parts};
  }

  uint32_t late_ = 0;
  Duration lateness_ = 30ms;
  bool resends_ = false;
  Worker* unhinted_ = nullptr;  // Its hints to shard 0 are lost.
};

TEST_F(LateShards, OneOfEightIsNotAwaitedButTwoAre) {
  StartWithLatePrimaries(1);
  const Tally with_one = InNextWaves();
  EXPECT_GT(with_one.with_older_parts, with_one.steps * 3 / 4);
  late_ = 2;
  const Tally with_two = InNextWaves();
  EXPECT_LT(with_two.with_older_parts, with_two.steps / 2);
  EXPECT_GT(with_one.steps, with_two.steps);
  Observe();
}

TEST_F(LateShards, NoneIsLeftOutWhileAllArePunctual) {
  StartWithLatePrimaries(0);
  job_->network().set_weather({.latency = 2ms});
  const Tally tally = InNextWaves();
  EXPECT_GT(tally.previews, tally.steps * 3 / 4);
  EXPECT_LT(tally.with_older_parts, tally.steps / 10);
}

// Only the other host's hints make the late previews. The oracle knows what each read is owed.
TEST_F(LateShards, APreviewThatLacksTheReadersSavedStepDoesNotStandIn) {
  StartWithLatePrimaries(1);
  plan_.habits.host_group = 2;
  unhinted_ = &job_->StartWorker("apart", plan_.habits);
  EXPECT_GT(InNextWaves().with_older_parts, kWaves / 2);
  EXPECT_GT(unhinted_->saved(), kWaves / 2);
  Observe();
}

// The oracle then holds every part to the newest version that the reader has seen.
TEST_F(LateShards, APreviewFromBeforeABarrierOrAnAssignmentDoesNotStandIn) {
  StartWithLatePrimaries(1);
  const Tally before = InNextWaves();
  EXPECT_GT(before.with_older_parts, before.steps * 3 / 4);
  Quiesce();
  for (Worker& each : job_->workers()) each.habits().reads_latest = true;
  LetWorkersGoOn();
  const Tally after = InNextWaves();
  EXPECT_GT(after.previews, after.steps * 3 / 4);
  Observe();
}

TEST_F(LateShards, APreviewFromBeyondTheBoundDoesNotStandIn) {
  plan_.bound = 1;
  StartWithLatePrimaries(1);
  const Tally tally = InNextWaves();
  EXPECT_GT(tally.steps, kWaves);
  EXPECT_LT(tally.with_older_parts, tally.steps / 10);
  Observe();
}

TEST_F(LateShards, AHostAsksForThePreviewInThePacketOfItsHint) {
  StartWithLatePrimaries(0);
  Duration asked_at{};
  uint64_t requests = 0;
  uint64_t shared = 0;
  job_->network().set_filter([&](const Process&, const Process& to, const Message& message) {
    if (&to != &job_->Primary(1)) return Verdict::kPass;
    if (message.envelope.stage().has_hint() && asked_at == world_.now()) ++shared;
    if (message.envelope.preview().has_request()) {
      asked_at = world_.now();
      ++requests;
    }
    return Verdict::kPass;
  });
  InNextWaves();
  Deliver();
  EXPECT_GT(shared, 30);
  EXPECT_GT(shared, requests * 3 / 4);
}

}  // namespace
}  // namespace paceline::sim

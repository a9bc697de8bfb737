#include "core/protocol/client/primary_watch.h"

#include <gmock/gmock.h>

#include "sim/idle_host.h"

namespace paceline {
namespace {

// Every primary's answer is behind a large message, which has arrived in part.
class AnswersBehindData : public testing::Test {
 protected:
  static constexpr uint32_t kShards = 16;

  AnswersBehindData() {
    host_.progress = {.heard = host_.now, .receiving = true};
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      watch_.OnNewTerm(shard, shard + 1);
      watch_.OnAnswer(shard);
      watch_.OnAsked(shard);
    }
  }

  void Pass(Duration time, bool bytes_arrive) {
    for (const Time end = host_.now + time; host_.now < end;) {
      host_.now += 50ms;
      if (bytes_arrive) host_.progress.heard = host_.now;
      watch_.Tick();
    }
  }

  sim::IdleHost host_;
  PrimaryWatch watch_{host_, kShards};
};

TEST_F(AnswersBehindData, AreAwaitedFromAnyNumberOfPrimaries) {
  Pass(2s, true);
  EXPECT_THAT(watch_.Silent(), testing::IsEmpty());
}

TEST_F(AnswersBehindData, AreAwaitedAgainOnceAStallEnds) {
  Pass(600ms, false);
  EXPECT_EQ(watch_.Silent().size(), kShards);
  Pass(50ms, true);
  EXPECT_THAT(watch_.Silent(), testing::IsEmpty());
  Pass(600ms, false);
  EXPECT_EQ(watch_.Silent().size(), kShards);
}

TEST_F(AnswersBehindData, MayStallForSecondsOnAFullLinkWhileTheirMachinesTakePings) {
  Pass(300ms, false);
  watch_.OnAnswer(0);
  Pass(4s, false);
  EXPECT_THAT(watch_.Silent(), testing::IsEmpty());
  Pass(1s, false);
  EXPECT_EQ(watch_.Silent().size(), kShards - 1);
}

TEST_F(AnswersBehindData, AreMissedAsSoonOnAFullLinkThatIsCut) {
  Pass(150ms, false);
  watch_.OnAnswer(0);
  host_.progress.stalled = 400ms;
  Pass(400ms, false);
  EXPECT_EQ(watch_.Silent().size(), kShards - 1);
}

TEST_F(AnswersBehindData, AreAwaitedAgainOnceASliceMovesOnButNotAPing) {
  Pass(600ms, false);
  host_.progress.undelivered_bytes = 30;
  Pass(50ms, false);
  EXPECT_EQ(watch_.Silent().size(), kShards);
  host_.progress.undelivered_bytes = 100'000;
  Pass(50ms, false);
  EXPECT_THAT(watch_.Silent(), testing::IsEmpty());
}

}  // namespace
}  // namespace paceline

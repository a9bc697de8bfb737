#include "core/protocol/client/primary_watch.h"

#include <gmock/gmock.h>

namespace paceline {
namespace {

// Every primary's answer is behind a large message, which has arrived in part.
class AnswersBehindData : public testing::Test, public Host {
 protected:
  static constexpr uint32_t kShards = 16;

  AnswersBehindData() {
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      watch_.OnNewTerm(shard, shard + 1);
      watch_.OnAnswer(shard);
      watch_.OnAsked(shard);
    }
  }

  void Pass(Duration time, bool bytes_arrive) {
    for (const Time end = now_ + time; now_ < end;) {
      now_ += 50ms;
      if (bytes_arrive) heard_ = now_;
      watch_.Tick();
    }
  }

  PrimaryWatch watch_{*this, kShards};

 private:
  Time Now() const override { return now_; }
  void Introduce(const pb::Node&) override {}
  void Send(Peer, Message) override {}
  size_t Backlog(Peer) const override { return 0; }
  Progress ProgressWith(Peer) const override { return {.heard = heard_, .receiving = true}; }
  void Log(std::string_view) override {}

  Time now_;
  Time heard_;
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

}  // namespace
}  // namespace paceline

#include "core/protocol/client/neighbours/gathering.h"

#include <gtest/gtest.h>

namespace paceline {
namespace {

class Gatherings : public testing::Test, Host, AggregatorHost {
 protected:
  static constexpr Peer kWorkers = 16;
  static constexpr Duration kTransfer = 320ms;

  Gatherings() {
    Ask(/*wave=*/1, kWorkers);
    for (; closed_ > 0; --closed_) {
      gathering_.OnFinished(kTransfer, 2, 1);
      gathering_.Review();
    }
  }

  void Ask(Stamp wave, Peer workers) {
    pb::Cohort cohort;
    cohort.set_wave(wave);
    for (Peer peer = 1; peer <= workers; ++peer)
      gathering_.Add(peer, static_cast<Clock>(wave), cohort, size_t{1} << 20);
  }

  Duration TimeUntilClosed() {
    const Time start = now_;
    for (; closed_ == 0 && now_ < start + 1s; gathering_.Review()) now_ += 1ms;
    return now_ - start;
  }

 private:
  Time Now() const override { return now_; }
  void Introduce(const pb::Node&) override {}
  void Send(Peer, Message) override {}
  size_t Backlog(Peer) const override { return 0; }
  void Log(std::string_view) override {}
  void Run(std::function<void()>, std::function<void()>) override {}
  void Schedule(Duration, std::function<void()>) override {}
  void SeekAggregators(size_t) override {}

  Time now_;
  int closed_ = 0;
  JobView job_{.shards = 2};
  Gathering gathering_{*this, *this, job_, [this] { ++closed_; }};
};

TEST_F(Gatherings, OfAWholeWaveLeaveAtOnce) {
  Ask(/*wave=*/2, kWorkers);
  EXPECT_EQ(TimeUntilClosed(), 0ms);
}

TEST_F(Gatherings, HardlyWaitForOneWorkerOfMany) {
  Ask(/*wave=*/2, kWorkers - 1);
  EXPECT_EQ(TimeUntilClosed(), kTransfer / 2 / kWorkers);
}

TEST_F(Gatherings, WaitLongerForHalfOfThem) {
  Ask(/*wave=*/2, kWorkers / 2);
  EXPECT_EQ(TimeUntilClosed(), kTransfer / 4);
}

}  // namespace
}  // namespace paceline

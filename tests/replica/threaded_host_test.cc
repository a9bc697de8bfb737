#include "nodes/replica/threaded_host.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <atomic>
#include <latch>
#include <thread>

namespace paceline {
namespace {

using Reads = ThreadedHost::Reads;

NetworkOptions DialOnly() {
  return {.credentials = {.job_id = "job", .secret = NewSecret()},
          .role = Role::kNode,
          .self = PeerOfNode("replica")};
}

TEST(ThreadedHostTest, ALaneFinishesInOrderWithoutHoldingUpTheMachineOrOtherLanes) {
  std::latch disk_is_back(1);
  std::latch summed(1);
  std::latch logged(3);
  std::vector<int> order;
  ThreadedHost host(DialOnly(), 2);
  for (int i = 0; i < 3; ++i) {
    const auto done = [&, i] {
      order.push_back(i);
      logged.count_down();
    };
    host.TakeTurn([&] {
      host.Run(
          Lane::kLog, [&] { disk_is_back.wait(); }, done);
    });
  }
  host.TakeTurn([&] {
    host.Run(
        Lane::kSum, [] {}, [&] { summed.count_down(); });
  });
  summed.wait();
  disk_is_back.count_down();
  logged.wait();
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2));
}

TEST(ThreadedHostTest, AReadRunsOnItsOwnThreadUnlessAnApplyIsUnderWay) {
  std::latch applying(1);
  std::latch may_finish(1);
  std::latch read_twice(2);
  std::thread::id reader;
  ThreadedHost host(DialOnly(), 2);
  const auto note_reader = [&] {
    reader = std::this_thread::get_id();
    read_twice.count_down();
  };
  const auto read = [&] { host.Run(Lane::kRead, note_reader, {}); };
  host.TakeTurn(read, Reads::kHereIfFree);
  EXPECT_EQ(reader, std::this_thread::get_id());

  const auto apply = [&] {
    applying.count_down();
    may_finish.wait();
  };
  host.TakeTurn([&] { host.Run(Lane::kApply, apply, {}); });
  applying.wait();
  host.TakeTurn(read, Reads::kHereIfFree);
  EXPECT_FALSE(read_twice.try_wait());
  may_finish.count_down();
  read_twice.wait();
  EXPECT_NE(reader, std::this_thread::get_id());
}

TEST(ThreadedHostTest, EndlessReadsNeitherOverlapAnApplyNorStarveIt) {
  constexpr int kApplies = 100;
  std::atomic<int> reading = 0;
  std::atomic<int> overlaps = 0;
  std::latch applied(kApplies);
  std::function<void()> read_again;
  ThreadedHost host(DialOnly(), 8);
  const auto read = [&] {
    ++reading;
    std::this_thread::sleep_for(1ms);
    --reading;
  };
  read_again = [&] { host.Run(Lane::kRead, read, read_again); };
  for (int i = 0; i < 16; ++i) host.TakeTurn(read_again);
  for (int i = 0; i < kApplies; ++i) {
    std::this_thread::sleep_for(1ms);
    host.TakeTurn([&] {
      host.Run(
          Lane::kApply, [&] { overlaps += reading; }, [&] { applied.count_down(); });
    });
  }
  applied.wait();
  EXPECT_EQ(overlaps, 0);
}

TEST(ThreadedHostDeathTest, FailedWorkStopsTheProcessBeforeItCountsAsDone) {
  const auto fail_to_log = [] {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("replica"));
    ThreadedHost host(DialOnly(), 1);
    const auto append = [] { throw Error("No space left on device"); };
    host.TakeTurn([&] { host.Run(Lane::kLog, append, [] { std::_Exit(0); }); });
    std::this_thread::sleep_for(60s);
  };
  EXPECT_EXIT(fail_to_log(), testing::ExitedWithCode(1),
              "No space left on device. This replica stops");
}

}  // namespace
}  // namespace paceline

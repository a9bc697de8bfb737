#include "core/base/task_pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>

#include "paceline/errors.h"

namespace paceline {
namespace {

TEST(TaskPoolTest, OneThreadRunsTasksInOrder) {
  std::vector<int> order;
  std::latch finished(1);
  TaskPool pool("test", 1);
  for (int i = 0; i < 1000; ++i) pool.Post([&, i] { order.push_back(i); });
  pool.Post([&] { finished.count_down(); });
  finished.wait();
  EXPECT_EQ(order.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST(TaskPoolTest, ForEachRunsEveryIndexOnceEvenWhenNested) {
  for (const size_t threads : {0, 1, 3}) {
    TaskPool pool("test", threads);
    std::vector<int> runs(400);
    pool.ForEach(20, [&](size_t i) { pool.ForEach(20, [&](size_t j) { ++runs[i * 20 + j]; }); });
    EXPECT_THAT(runs, testing::Each(1));
  }
}

TEST(TaskPoolTest, ForEachUsesSeveralThreads) {
  TaskPool pool("test", 2);
  std::latch together(3);
  pool.ForEach(3, [&](size_t) { together.arrive_and_wait(); });
  EXPECT_TRUE(together.try_wait());
}

TEST(TaskPoolTest, ForEachThrowsOnlyOnceEveryTaskHasEnded) {
  TaskPool pool("test", 3);
  std::atomic<int> ended = 0;
  const auto task = [&](size_t i) {
    ++ended;
    if (i % 10 == 0) throw InvalidArgument("bad");
  };
  EXPECT_THROW(pool.ForEach(100, task), InvalidArgument);
  EXPECT_EQ(ended, 100);
}

}  // namespace
}  // namespace paceline

#include "client/client_test.h"
#include "core/protocol/client/prefetch_timing.h"

namespace paceline {
namespace {

// The reader's rows are fetched, and only then does the other worker add 10 to each. So a value
// below 10 came from the prefetch.
class PrefetchTest : public ClientTest {
 protected:
  void SetUp() override {
    Start(/*bound=*/3, /*min_workers=*/2, /*shards=*/1, /*replicas=*/1);
    workers_.push_back(Connect("reader"));
    workers_.push_back(Connect("other"));
    rows_ = reader().sparse("rows", 1);
    other().table("rows");
    flag_ = reader().sparse("flag", 1);
  }

  Worker& reader() { return workers_[0]; }
  Worker& other() { return workers_[1]; }

  // The reader's own step adds 1 to row 2.
  void PrefetchAndPush(const std::vector<Keys>& batches) {
    Step step = reader().begin(kPatient);
    // Once the one replica has applied all that the reader has seen, it serves small reads in
    // order.
    step.read({{flag_, Keys{0}}});
    for (const Keys& keys : batches) reader().prefetch({{rows_, keys}});
    step.read({{flag_, Keys{0}}});
    other().begin(kPatient).push({{rows_, Keys{1, 2, 3, 4}, Floats(4, 10)}}).wait(kPatient);
    step.push({{rows_, Keys{2}, Floats{1}}}).wait(kPatient);
  }

  Floats ReadRows(Step& step, const Keys& keys) { return Copy(step.read({{rows_, keys}})[rows_]); }

  std::vector<Worker> workers_;
  Table rows_;
  Table flag_;
};

TEST_F(PrefetchTest, OnlyRowsOfOwnAcknowledgedStepsAreFetchedAgain) {
  PrefetchAndPush({{1, 2, 3, 2}});
  Step step = reader().begin(kPatient);
  EXPECT_EQ(ReadRows(step, {1, 2, 3, 2}), (Floats{0, 11, 0, 11}));
}

TEST_F(PrefetchTest, AReadTakesItsRowsFromAnyPrefetchAndFetchesTheRest) {
  PrefetchAndPush({{1, 2}, {3}});
  Step step = reader().begin(kPatient);
  EXPECT_EQ(ReadRows(step, {4, 3, 2, 1, 3}), (Floats{10, 0, 11, 0, 0}));
}

TEST_F(PrefetchTest, WhatAUserWritesIntoAReadReachesNoOther) {
  PrefetchAndPush({{1, 3}});
  Step step = reader().begin(kPatient);
  step.read({{rows_, Keys{1, 3}}}).writable(rows_)[0] = -5;
  EXPECT_THAT(ReadRows(step, {1, 3}), testing::Each(testing::Ge(0)));
}

TEST_F(PrefetchTest, RowsServeOnlyTheNextStepEvenIfThatDoesNotRead) {
  PrefetchAndPush({{1, 3}});
  reader().begin(kPatient).push();
  Step step = reader().begin(kPatient);
  EXPECT_EQ(ReadRows(step, {1, 3}), (Floats{10, 10}));
}

TEST_F(PrefetchTest, APlainReadTakesNoCachedRow) {
  Step first = reader().begin(kPatient);
  first.read({{rows_, Keys{3}}}, {.cached = true});
  first.push().wait(kPatient);
  PrefetchAndPush({{1}});
  Step step = reader().begin(kPatient);
  EXPECT_EQ(ReadRows(step, {1, 3}), (Floats{0, 10}));
}

TEST_F(PrefetchTest, RowsFromBeforeAPauseAreNotUsed) {
  PrefetchAndPush({{1, 3}});
  reader().pause(kPatient);
  reader().resume();
  Step step = reader().begin(kPatient);
  EXPECT_EQ(ReadRows(step, {1, 3}), (Floats{10, 10}));
}

TEST_F(PrefetchTest, RowsAreNotUsedAtAClockWhoseBoundTheyMiss) {
  Worker third = Connect("third");
  Step slow = reader().next({.timeout = kPatient});
  reader().prefetch({{rows_, Keys{1}}});
  slow.read({{flag_, Keys{0}}});
  for (int i = 0; i < 4; ++i) {
    other().begin(kPatient).push({{rows_, Keys{1}, Floats{1}}}).wait(kPatient);
    third.begin(kPatient).push().wait(kPatient);
  }
  reader().sparse("to hear of those steps", 1);
  slow.push();
  Step step = reader().next({.timeout = kPatient});
  ASSERT_GE(step.clock(), 4);
  EXPECT_EQ(ReadRows(step, {1}), Floats{4});
}

pb::LedgerView ViewWith(Clock minimum, Clock saved_below) {
  pb::LedgerView view;
  view.set_minimum(minimum);
  view.mutable_worker()->set_next_clock(saved_below);
  return view;
}

TEST(PrefetchTiming, NoRowsAreFetchedThatWouldBeTooOld) {
  PrefetchTiming timing;
  timing.OnPrefetch({}, /*clock=*/10, /*bound=*/2, /*lags=*/false);
  EXPECT_FALSE(timing.IsDue({}, ViewWith(8, 10)));
  EXPECT_TRUE(timing.IsDue({}, ViewWith(9, 9)));
  timing.OnPrefetch({}, /*clock=*/20, /*bound=*/8, /*lags=*/false);
  EXPECT_FALSE(timing.IsDue({}, ViewWith(17, 17)));
  EXPECT_TRUE(timing.IsDue({}, ViewWith(17, 18)));
}

TEST(PrefetchTiming, BlamesTheBoundOnlyForALongWaitForRowsThatItHeld) {
  PrefetchTiming timing;
  Time now;
  const auto take_step = [&](Clock clock, Clock minimum) {
    timing.OnPrefetch(now, clock, /*bound=*/3, /*lags=*/false);
    timing.IsDue(now, ViewWith(minimum, clock - 1));
    timing.OnRead(now += 80ms, clock + 1);
  };
  take_step(10, /*minimum=*/7);
  EXPECT_FLOAT_EQ(timing.HeldShare(20ms), 0.1);
  EXPECT_EQ(timing.HeldShare(10ms), 0);
  take_step(11, /*minimum=*/9);
  EXPECT_EQ(timing.HeldShare(20ms), 0);
}

TEST(PrefetchTiming, RowsWaitForTheCommitOnlyWhileThatComesEarlyInTheCompute) {
  PrefetchTiming timing;
  Time now;
  Clock clock = 10;
  const auto goes_at_once = [&](Duration commit_after) {
    timing.OnPrefetch(now, ++clock, /*bound=*/3, /*lags=*/false);
    const bool at_once = timing.IsDue(now, ViewWith(clock - 1, clock - 1));
    EXPECT_TRUE(timing.IsDue(now + commit_after, ViewWith(clock, clock)));
    timing.OnRead(now += 100ms, clock + 1);
    return at_once;
  };
  EXPECT_TRUE(goes_at_once(20ms));
  EXPECT_FALSE(goes_at_once(80ms));
  now += 400ms;  // A full link: this commit comes early only since the read took so long.
  EXPECT_TRUE(goes_at_once(20ms));
  EXPECT_TRUE(goes_at_once(80ms));
}

}  // namespace
}  // namespace paceline

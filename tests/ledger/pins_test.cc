#include "core/protocol/ledger/pins.h"

#include <gmock/gmock.h>

#include "paceline/errors.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Pins : public testing::Test {
 protected:
  // Each is a round of its own.
  Version Ask(Peer session, const pb::PinRequest& request = {}) {
    pb::Pin now;
    now.set_version(++version_);
    return RunPinRequest(pins_, request, {session, 1}, now);
  }
  void Train() { NoteTablesChanged(pins_, ++version_); }

  static pb::PinRequest About(bool release) {
    pb::PinRequest request;
    request.set_hold(1);
    request.set_release(release);
    return request;
  }

  pb::Pins pins_;
  Version version_ = 0;
};

TEST_F(Pins, AreSharedUntilTheTablesChangeAndLastWhileAnyoneHoldsThem) {
  const Version first = Ask(1);
  EXPECT_EQ(Ask(2), first);
  Train();
  EXPECT_GT(Ask(3), first);
  Ask(1, About(/*release=*/true));
  EXPECT_EQ(Ask(2, About(/*release=*/false)), first);
  Ask(2, About(/*release=*/true));
  EXPECT_EQ(pins_.pins_size(), 1);
}

TEST_F(Pins, AFleetThatPausesLeavesSomeForObservers) {
  pb::PinRequest paused;
  paused.set_may_be_older(true);
  Peer session = 0;
  for (int rank = 0; rank < 800; ++rank) {
    Train();
    Ask(++session, paused);
  }
  ASSERT_LT(pins_.pins_size(), kMaxPins);
  while (pins_.pins_size() < kMaxPins) {
    Train();
    const Version pinned = Ask(++session);
    EXPECT_EQ(pinned, version_);
  }
  Train();
  EXPECT_THAT([&] { Ask(++session); }, ThrowsMessage<InvalidArgument>(HasSubstr("16 versions")));
}

TEST_F(Pins, AWorkersOwnIsNeverOlderAndLeavesTheLimitToObservers) {
  pb::PinRequest paused;
  paused.set_of_worker(true);
  Peer session = 0;
  for (int turn = 0; turn < kMaxPins; ++turn) {
    for (const pb::PinRequest& request : {paused, pb::PinRequest(), paused}) {
      Train();
      const Version pinned = Ask(++session, request);
      EXPECT_EQ(pinned, version_);
    }
  }
  Train();
  EXPECT_THAT([&] { Ask(++session); }, ThrowsMessage<InvalidArgument>(HasSubstr("16 versions")));
}

TEST_F(Pins, FollowersShareARecentOne) {
  pb::PinRequest recent;
  recent.set_max_age_millis(250);
  const Version first = Ask(1, recent);
  Train();
  ExpirePins(pins_, 249);
  EXPECT_EQ(Ask(2, recent), first);
  ExpirePins(pins_, 250);
  EXPECT_GT(Ask(3, recent), first);
}

TEST_F(Pins, HoldsAreBounded) {
  for (Peer session = 1; session <= kMaxPinHolds; ++session) Ask(session);
  EXPECT_THAT([&] { Ask(0); }, ThrowsMessage<InvalidArgument>(HasSubstr("the limit")));
}

TEST_F(Pins, ALeaseOutlastsAnOutageOrAJumpOfTheClock) {
  Ask(1);
  int64_t millis = 1'000'000'000;
  for (const int64_t jump : {0, 3'600'000, -7'200'000}) ExpirePins(pins_, millis += jump);
  ASSERT_EQ(pins_.pins_size(), 1);
  for (int second = 0; second < 60; ++second) ExpirePins(pins_, millis += 1000);
  EXPECT_EQ(pins_.pins_size(), 0);
  EXPECT_THAT([&] { Ask(1, About(/*release=*/false)); },
              ThrowsMessage<InvalidArgument>(HasSubstr("was freed")));
}

TEST_F(Pins, AnyNumberOfRestingFollowersLeaveRoomForEachOtherAndForObservers) {
  pb::PinRequest follower;
  follower.set_follower(true);
  std::map<Peer, Version> copied;
  for (Peer session = 1; session <= 100; ++session) {
    Train();
    ExpirePins(pins_, static_cast<int64_t>(session) * 100);
    copied[session] = Ask(session, follower);
    EXPECT_EQ(copied[session], version_);
    SetResting(pins_, {session, 1}, true);
  }
  EXPECT_EQ(pins_.pins_size(), kMaxPins / 2);
  std::map<Peer, Version> fetching_from;
  for (const auto& [session, version] : copied) {
    fetching_from[session] = SetResting(pins_, {session, 1}, false);
    EXPECT_THAT(fetching_from[session], testing::AllOf(testing::Gt(0), testing::Le(version)));
  }

  // Now that all are fetching, nobody is moved, and the last to come make do with the newest.
  for (Peer session = 101; session <= 200; ++session) {
    Train();
    Ask(session, follower);
  }
  for (const auto& [session, version] : fetching_from) {
    EXPECT_EQ(SetResting(pins_, {session, 1}, false), version);
  }
  EXPECT_LT(pins_.pins_size(), kMaxPins);
}

}  // namespace
}  // namespace paceline

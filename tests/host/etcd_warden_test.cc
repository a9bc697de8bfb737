#include "core/protocol/hosts/etcd_warden.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace paceline {
namespace {

using Answer = std::optional<EtcdStanding>;
using enum EtcdDecision::Action;

constexpr EtcdStanding kEmpty;
constexpr EtcdStanding kShort{.founding = 1, .established = true, .log = {2, 90}};
constexpr EtcdStanding kLong{.founding = 1, .established = true, .log = {3, 50}};
constexpr EtcdStanding kLongest{.founding = 1, .established = true, .log = {3, 60}};
constexpr EtcdStanding kVoting{.founding = 1, .established = true, .voting = true};
constexpr EtcdStanding kLed{.founding = 1, .established = true, .voting = true, .led = true};

// Of the first member, whose host has just started.
EtcdDecision Decide(const std::vector<Answer>& survey) {
  return EtcdWarden(0, survey[0].value()).Decide(survey, {});
}

TEST(EtcdWarden, AClusterIsFoundedOnlyOnceEveryHostAnswers) {
  EXPECT_EQ(Decide({kEmpty, kEmpty, {}}).action, kWait);
  EXPECT_EQ(Decide({kEmpty, kEmpty, kEmpty}), (EtcdDecision{kFound, 1}));
  EXPECT_EQ(Decide({kEmpty}), (EtcdDecision{kFound, 1}));
}

TEST(EtcdWarden, ALostDiskNeverVotesUnderItsOldIdentity) {
  EXPECT_EQ(Decide({kEmpty, kLed, kLed}), (EtcdDecision{kJoin, 1}));
  EXPECT_EQ(Decide({kEmpty, kLong, kLong}).action, kWait);
  EXPECT_EQ(Decide({kEmpty, kVoting, {}}).action, kWait);
  EXPECT_EQ(Decide({kEmpty, kVoting, kEmpty}), (EtcdDecision{kFound, 2}));
}

TEST(EtcdWarden, ARestartedHostVotesOnlyWhenAddedOrOnceAllAreHeard) {
  EXPECT_EQ(Decide({kLongest, kLed, {}}), (EtcdDecision{kJoin, 1}));
  EXPECT_EQ(Decide({kLongest, kShort, {}}).action, kWait);
  EXPECT_EQ(Decide({kLongest, kVoting, {}}).action, kWait);
  EXPECT_EQ(Decide({kLongest}).action, kRun);
}

TEST(EtcdWarden, NoMajorityStartsWithoutTheLongestLog) {
  EXPECT_EQ(Decide({kLongest, kLong, kShort}).action, kRun);
  EXPECT_EQ(Decide({kLong, kLongest, kShort}).action, kRun);
  EXPECT_EQ(Decide({kShort, kLongest, kLong}).action, kWait);
  EXPECT_EQ(Decide({kLong, kLongest, kVoting}).action, kWait);
  EXPECT_EQ(Decide({kLongest, kLong, kVoting}).action, kRun);
}

TEST(EtcdWarden, DataThatEtcdCannotStartFromIsGivenUp) {
  EtcdWarden warden(0, kLongest);
  const std::vector<Answer> survey = {{}, kLong, kShort};
  for (int start = 0; start < EtcdWarden::kMostFailedStarts; ++start) {
    ASSERT_EQ(warden.Decide(survey, {}).action, kRun);
    warden.OnStarted({kRun});
    warden.OnEnded(/*has_data=*/true);
  }
  EXPECT_EQ(warden.standing(), kEmpty);
}

TEST(EtcdWarden, MembersThatCannotElectAreReplaced) {
  EtcdWarden warden(0, kShort);
  const std::vector<Answer> survey = {{}, kVoting, kVoting};
  EXPECT_EQ(warden.Decide(survey, {}).action, kWait);
  EXPECT_EQ(warden.Decide(survey, Time() + 2 * EtcdWarden::kLongestElection),
            (EtcdDecision{kFound, 2}));
}

// The hosts act in turn, and a majority of voters of one founding has a leader.
std::vector<EtcdStanding> Settle(std::vector<EtcdStanding> all) {
  std::vector<EtcdWarden> wardens = {{0, all[0]}, {1, all[1]}, {2, all[2]}};
  for (size_t turn = 0; turn < 12; ++turn) {
    EtcdWarden& warden = wardens[turn % 3];
    const EtcdStanding& own = warden.standing();
    const auto is_fellow = [&](const EtcdStanding& other) {
      return other.voting && other.founding == own.founding;
    };
    warden.OnHealth(own.voting && std::ranges::count_if(all, is_fellow) >= 2);
    const EtcdDecision decision = warden.Decide(std::vector<Answer>(all.begin(), all.end()), {});
    if (!own.led && decision.action != kWait) warden.OnStarted(decision);
    all[turn % 3] = own;
  }
  return all;
}

TEST(EtcdWarden, FromAnyDisksAllEndInOneClusterAndTheLatestMajorityIsKept) {
  constexpr size_t kKinds = 7;
  const auto kind = [](size_t index) {
    return EtcdStanding{(index % kKinds + 1) / 2, index % kKinds > 0 && index % kKinds % 2 == 0};
  };
  for (size_t state = 0; state < kKinds * kKinds * kKinds; ++state) {
    SCOPED_TRACE(state);
    const std::vector disks = {kind(state), kind(state / kKinds), kind(state / kKinds / kKinds)};
    const std::vector<EtcdStanding> all = Settle(disks);
    EXPECT_TRUE(std::ranges::all_of(all, &EtcdStanding::led));
    EXPECT_EQ(std::ranges::count(all, all[0].founding, &EtcdStanding::founding), 3);
    const uint64_t latest = std::ranges::max(disks, {}, &EtcdStanding::founding).founding;
    const bool kept = latest > 0 && std::ranges::count(disks, latest, &EtcdStanding::founding) >= 2;
    EXPECT_GE(all[0].founding, latest);
    EXPECT_LE(all[0].founding, kept ? latest : latest + 1);
  }
}

}  // namespace
}  // namespace paceline

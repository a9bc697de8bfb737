#include "core/protocol/hosts/etcd_warden.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace paceline

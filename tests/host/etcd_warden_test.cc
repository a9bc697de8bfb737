#include "core/protocol/hosts/etcd_warden.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {
namespace {

using Answer = std::optional<EtcdStanding>;
using enum EtcdDecision::Action;

RecordFloor FloorAt(uint64_t round, uint64_t cluster = 0, LogPlace place = {}) {
  pb::CommitRecord record;
  record.set_format(2);
  record.set_round(round);
  return {.record = record.SerializeAsString(), .cluster = cluster, .place = place};
}

EtcdStanding Restarted(uint64_t ticket, uint64_t round = 1) {
  return {.ticket = ticket, .floor = FloorAt(round)};
}

EtcdStanding Leaderless(uint64_t ticket) {
  return {.run = 1, .founding = 7, .unbroken = true, .ticket = ticket, .floor = FloorAt(1)};
}

const std::vector<EtcdCandidate> kMembers(3);
const EtcdStanding kLed{.run = 1, .founding = 7, .led = true, .unbroken = true};

// The first member's.
class Warden : public testing::Test {
 protected:
  void RunAndBeLed(uint64_t round = 1) {
    warden_.OnStarted({kJoin, 7}, 1, now_);
    warden_.OnHealth(FloorAt(round), now_);
  }

  EtcdDecision Decide(const Answer& second, const Answer& third, Duration later = 0s) {
    now_ += later;
    if (warden_.ShouldOffer(now_)) warden_.Offer(++tickets_, on_disk_);
    return warden_.Decide(std::vector<Answer>{{}, second, third}, now_);
  }

  EtcdWarden warden_{0, kMembers};
  RecordFloor on_disk_ = FloorAt(1);
  uint64_t tickets_ = 100;
  Time now_;
};

TEST_F(Warden, ARestartedHostJoinsAMajorityOrWaitsForEveryHost) {
  EXPECT_EQ(Decide(kLed, {}).action, kJoin);
  EXPECT_EQ(Decide(Restarted(2), {}, 1h).action, kWait);
  EXPECT_EQ(Decide(Leaderless(2), {}, 1h).action, kWait);
  EXPECT_EQ(Decide(Leaderless(2), {}, 1h).action, kWait);
  EXPECT_EQ(Decide(Restarted(2), Restarted(3)).action, kFound);
}

TEST_F(Warden, TheHighestRecordIsCarriedOver) {
  EXPECT_EQ(Decide(Restarted(2, 57), EtcdStanding{.ticket = 3}).floor, FloorAt(57));
}

TEST_F(Warden, NoFoundingIsLikeAnother) {
  const EtcdDecision first = Decide(Restarted(2), Restarted(3));
  warden_.OnStarted(first, 1, now_);
  warden_.OnEnded();
  // The second still invites it with the ticket that it has used.
  const EtcdStanding founder{.run = 1, .founding = first.founding, .founders = first.founders};
  EXPECT_EQ(Decide(founder, {}).action, kWait);
  EXPECT_NE(Decide(Restarted(2), Restarted(3)).founding, first.founding);
}

TEST_F(Warden, OneHostThatHearsBothOthersIsEnough) {
  RunAndBeLed();
  warden_.OnHealth({}, now_);
  EXPECT_EQ(Decide({}, Restarted(3), 2s).action, kWait);

  EtcdWarden third(2, kMembers);
  third.Offer(3, {});
  const std::vector<Answer> survey = {warden_.standing(), Leaderless(2), {}};
  EXPECT_EQ(third.Decide(survey, now_).action, kWait);  // The two may yet elect a leader.
  const EtcdDecision founding = third.Decide(survey, now_ + EtcdWarden::kLongestElection);
  ASSERT_EQ(founding.action, kFound);
  third.OnStarted(founding, 1, now_);
  const EtcdDecision followed = Decide({}, third.standing());
  EXPECT_EQ(followed.action, kFound);
  EXPECT_EQ(followed.founding, founding.founding);
}

TEST_F(Warden, FoundersAreGivenTimeToFollowAndMoreEachTime) {
  for (const Duration patience : {5s, 10s, 20s}) {
    const EtcdDecision founding = Decide(Restarted(2), Restarted(3));
    ASSERT_EQ(founding.action, kFound);
    warden_.OnStarted(founding, 1, now_);
    EXPECT_EQ(Decide(Restarted(2), Restarted(3), 1s).action, kWait);
    EXPECT_EQ(Decide(Restarted(2), Restarted(3), patience - 1s).action, kWait);
    now_ += 1s;
  }
}

TEST_F(Warden, TwoHostsThatHaveLostNothingNeedNoThird) {
  RunAndBeLed();
  warden_.OnEnded();
  EXPECT_EQ(Decide(Leaderless(2), {}).founders, (Founders{101, 2, 0}));
}

// The fourth is a spare.
class WardenWithSpare : public testing::Test {
 protected:
  static std::vector<EtcdCandidate> Members() {
    std::vector<EtcdCandidate> members(4);
    for (size_t i = 0; i < members.size(); ++i) members[i].node.set_name(std::to_string(i));
    members.back().spare = true;
    return members;
  }

  EtcdWarden warden_{0, Members()};
};

TEST_F(WardenWithSpare, AFounderWhoseLogHasSinceMovedASeatOffersAgain) {
  warden_.Offer(1, FloorAt(1));
  const EtcdDecision founding =
      warden_.Decide(std::vector<Answer>{{}, Restarted(2), Restarted(3), Restarted(4)}, {});
  ASSERT_EQ(founding.action, kFound);
  EXPECT_EQ(warden_.FloorOfFounder(founding, FloorAt(2)), FloorAt(2));

  pb::CommitRecord moved = RecordOf(FloorAt(2));
  moved.add_successions()->set_leaver("2");
  moved.mutable_successions(0)->set_successor("3");
  EXPECT_FALSE(warden_.FloorOfFounder(founding, {moved.SerializeAsString()}));
  EXPECT_TRUE(warden_.ShouldOffer({}));
}

TEST_F(WardenWithSpare, ASilentSpareIsAwaitedUnlessTheHighestRecordSaysThatItIsAway) {
  pb::SlotMap slot_map;
  slot_map.add_releases()->set_name("3");
  slot_map.mutable_releases(0)->set_away(true);
  pb::CommitRecord record = RecordOf(FloorAt(2));
  record.set_slot_map_hash(1);
  warden_.Offer(1, {record.SerializeAsString(), slot_map.SerializeAsString()});
  const auto decide = [this](uint64_t round, const Answer& spare) {
    return warden_.Decide(std::vector<Answer>{{}, Restarted(2, round), Restarted(3), spare}, {});
  };
  EXPECT_EQ(decide(1, {}).action, kFound);
  EXPECT_EQ(decide(3, {}).action, kWait);
  EXPECT_EQ(decide(1, EtcdStanding()).action, kWait);  // It has yet to read its disk.
}

TEST_F(Warden, ADiskThatWentBackUnderARunningHostDoesNotVouch) {
  RunAndBeLed(57);
  warden_.OnEnded();
  EXPECT_EQ(Decide(Leaderless(2), {}, 1h).action, kWait);
  EXPECT_EQ(Decide(Leaderless(2), Restarted(3)).floor, FloorAt(57));
}

TEST_F(Warden, NorDoesOneThatLacksOnlyAnIdleJobsWrites) {
  pb::CommitRecord rewritten;
  rewritten.set_round(1);
  rewritten.set_write(9);
  RunAndBeLed();
  warden_.OnHealth(RecordFloor{rewritten.SerializeAsString()}, now_);
  warden_.OnEnded();
  EXPECT_EQ(Decide(Leaderless(2), {}, 1h).action, kWait);
}

TEST_F(Warden, TheOperatorsWordStandsForASilentHostForAWhile) {
  warden_.GoOn(now_);
  EXPECT_EQ(Decide({}, {}).action, kWait);
  EXPECT_EQ(Decide(Restarted(2, 57), {}).floor, FloorAt(57));
  EXPECT_EQ(Decide(Restarted(2), {}, EtcdWarden::kConsentLasts).action, kWait);
}

TEST_F(Warden, AHostWithOtherMembersInItsJobFileStartsNothing) {
  EtcdStanding moved = kLed;
  moved.roster = 9;
  EXPECT_EQ(Decide(moved, moved).action, kWait);
  EXPECT_EQ(Decide(kLed, moved).action, kWait);
}

TEST_F(Warden, AMemberThatRunsIsReplacedOnlyIfTheOthersCanSpareIt) {
  RunAndBeLed();
  warden_.OnFilesLost();
  EXPECT_EQ(Decide(kLed, {}).action, kWait);
  warden_.OnFilesLost();
  EXPECT_EQ(Decide(kLed, kLed).action, kJoin);

  warden_.OnHealth({}, now_);
  EXPECT_EQ(Decide(kLed, {}, 1h).action, kWait);
  EXPECT_EQ(Decide(kLed, kLed, 1h).action, kWait);
  EXPECT_EQ(Decide(kLed, kLed, EtcdWarden::kLongestElection).action, kJoin);
}

TEST_F(Warden, AMemberOfAnotherFoundingJoins) {
  warden_.OnStarted({kFound, 8}, 1, now_);
  EXPECT_EQ(Decide(kLed, {}).action, kJoin);
}

TEST_F(Warden, ItsRecordIsNewsWhileAMajorityCouldRunWithoutKnowingIt) {
  const auto has_news = [&](const Answer& second, const Answer& third) {
    return warden_.HasNews(std::vector<Answer>{{}, second, third});
  };
  EXPECT_FALSE(has_news({}, {}));
  warden_.Offer(1, FloorAt(5));
  EXPECT_TRUE(has_news({}, {}));
  EXPECT_TRUE(has_news(kLed, kLed));
  EXPECT_TRUE(has_news(Leaderless(2), {}));
  EXPECT_FALSE(has_news(Restarted(2), {}));
  EtcdStanding knowing = kLed;
  knowing.floor = FloorAt(5);
  EXPECT_FALSE(has_news(knowing, {}));
}

// The hosts act in turn, and a majority of one founding has a leader, which serves its floor.
std::vector<EtcdStanding> Settle(std::vector<RecordFloor> disks) {
  std::vector<EtcdWarden> wardens;
  wardens.reserve(disks.size());
  for (size_t i = 0; i < disks.size(); ++i) wardens.emplace_back(i, kMembers);
  std::vector<EtcdStanding> all(disks.size());
  for (uint64_t turn = 0; turn < 12; ++turn) {
    const size_t member = turn % disks.size();
    EtcdWarden& warden = wardens[member];
    const uint64_t founding = warden.standing().founding;
    const size_t fellows = std::ranges::count(all, founding, &EtcdStanding::founding);
    if (founding != 0 && 2 * fellows > all.size()) warden.OnHealth(disks[member], {});
    if (warden.ShouldOffer({})) warden.Offer(turn + 1, disks[member]);
    const EtcdDecision decision = warden.Decide(std::vector<Answer>(all.begin(), all.end()), {});
    if (decision.action != kWait) {
      disks[member] = decision.action == kFound
                          ? decision.floor
                          : std::ranges::find_if(all, &EtcdStanding::led)->floor;
      warden.OnCleared(disks[member]);
      warden.OnStarted(decision, turn + 1, {});
    }
    all[member] = warden.standing();
  }
  return all;
}

TEST(Wardens, FromAnyDisksAllEndInOneClusterThatHasTheHighestRecord) {
  const std::vector<RecordFloor> kinds = {{}, FloorAt(1), FloorAt(2), FloorAt(3)};
  const size_t count = kinds.size();
  for (size_t state = 0; state < count * count * count; ++state) {
    SCOPED_TRACE(state);
    const std::vector picks = {state % count, state / count % count, state / count / count};
    const auto all = Settle({kinds[picks[0]], kinds[picks[1]], kinds[picks[2]]});
    EXPECT_TRUE(std::ranges::all_of(all, &EtcdStanding::led));
    EXPECT_EQ(std::ranges::count(all, all[0].founding, &EtcdStanding::founding), 3);
    EXPECT_EQ(std::ranges::count(all, kinds[std::ranges::max(picks)], &EtcdStanding::floor), 3);
  }
  const EtcdStanding alone = Settle({FloorAt(2)})[0];
  EXPECT_TRUE(alone.led);
  EXPECT_EQ(alone.floor, FloorAt(2));
}

TEST(RecordFloor, WithinOneClusterTheLaterEntryWinsAndOtherwiseTheHigherRound) {
  const RecordFloor never_committed = FloorAt(11, 5, {2, 90});
  const RecordFloor in_its_place = FloorAt(10, 5, {3, 90});
  EXPECT_EQ(HighestFloor(std::vector{never_committed, in_its_place, {}}), in_its_place);
  EXPECT_EQ(HighestFloor(std::vector{FloorAt(3, 6, {9, 999}), in_its_place}), in_its_place);
}

TEST(RecordFloor, ARecordIsRaisedOnlyUntilTheJobHasCommittedInItsCluster) {
  EXPECT_TRUE(RaiseTo({}, {}, 5));
  EXPECT_EQ(RaiseTo(FloorAt(57), FloorAt(10), 5), FloorAt(57));
  EXPECT_FALSE(RaiseTo(FloorAt(10), FloorAt(10), 5));

  pb::CommitRecord proved;
  proved.set_round(10);
  proved.mutable_provenance()->set_life(5);
  EXPECT_FALSE(RaiseTo(FloorAt(57), {proved.SerializeAsString()}, 5));
  ASSERT_TRUE(proved.ParseFromString(RaiseTo({proved.SerializeAsString()}, {}, 5).value().record));
  EXPECT_EQ(proved.provenance().life(), 0);
}

}  // namespace
}  // namespace paceline

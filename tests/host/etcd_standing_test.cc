#include "admin/host/etcd_standing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

namespace paceline {
namespace {

using Answer = std::optional<EtcdStanding>;
constexpr EtcdStanding kEmpty;

EtcdDecision Decide(const EtcdStanding& own, const std::vector<Answer>& others) {
  return DecideAboutEtcd(own, others);
}

TEST(EtcdStanding, AClusterIsFoundedOnlyOnceEveryHostAnswers) {
  EXPECT_EQ(Decide(kEmpty, {kEmpty, {}}).action, EtcdDecision::kWait);
  EXPECT_EQ(Decide(kEmpty, {kEmpty, kEmpty}), (EtcdDecision{EtcdDecision::kFound, 1}));
  EXPECT_EQ(Decide(kEmpty, {}), (EtcdDecision{EtcdDecision::kFound, 1}));
}

TEST(EtcdStanding, ALostDiskNeverVotesUnderItsOldIdentity) {
  constexpr EtcdStanding kOld{1, true};
  EXPECT_EQ(Decide(kEmpty, {kOld, kOld}), (EtcdDecision{EtcdDecision::kJoin, 1}));
  EXPECT_EQ(Decide(kEmpty, {kOld, {}}).action, EtcdDecision::kWait);
  EXPECT_EQ(Decide(kEmpty, {kOld, kEmpty}), (EtcdDecision{EtcdDecision::kFound, 2}));
}

using Members = std::array<EtcdStanding, 3>;

EtcdDecision DecisionOf(const Members& members, size_t own) {
  return Decide(members.at(own), {members.at((own + 1) % 3), members.at((own + 2) % 3)});
}

bool HasMajority(const Members& members, uint64_t founding) {
  return founding != 0 && std::ranges::count(members, founding, &EtcdStanding::founding) >= 2;
}

TEST(EtcdStanding, FromAnyStateAllEndInOneClusterAndNoMajorityIsGivenUp) {
  constexpr size_t kKinds = 7;
  const auto kind = [](size_t index) {
    return EtcdStanding{(index + 1) / 2, index > 0 && index % 2 == 0};
  };
  for (size_t state = 0; state < kKinds * kKinds * kKinds; ++state) {
    Members members = {kind(state % kKinds), kind(state / kKinds % kKinds),
                       kind(state / kKinds / kKinds)};
    for (size_t turn = 0; turn < 12; ++turn) {
      EtcdStanding& own = members.at(turn % 3);
      const auto [action, founding] = DecisionOf(members, turn % 3);
      ASSERT_TRUE(action == EtcdDecision::kRun || !HasMajority(members, own.founding)) << state;
      if (action != EtcdDecision::kRun) own = {founding, action == EtcdDecision::kJoin};
      own.established = own.established || HasMajority(members, own.founding);
    }
    EXPECT_NE(members[0].founding, 0) << state;
    EXPECT_EQ(std::ranges::count(members, members[0].founding, &EtcdStanding::founding), 3)
        << state;
  }
}

}  // namespace
}  // namespace paceline

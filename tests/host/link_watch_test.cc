#include "core/protocol/hosts/link_watch.h"

#include <gtest/gtest.h>

#include <vector>

namespace paceline {
namespace {

const EtcdStanding kRestarted{.run = 2, .led = true};
const EtcdStanding kLeaderless{.run = 1};
const EtcdStanding kLed{.run = 1, .led = true};

// After a cut between the first two members.
bool Redials(size_t member, Duration cut, const EtcdStanding& first, const EtcdStanding& second) {
  const std::vector<std::optional<EtcdStanding>> healed = {first, second, kLed};
  std::vector<std::optional<EtcdStanding>> during = {kLed, kLed, kLed};
  LinkWatch watch;
  EXPECT_FALSE(watch.ShouldRedial(member, during, {}));
  during[1 - member].reset();
  EXPECT_FALSE(watch.ShouldRedial(member, during, {}));
  const bool redials = watch.ShouldRedial(member, healed, Time() + cut);
  EXPECT_FALSE(watch.ShouldRedial(member, healed, Time() + 2 * cut));
  return redials;
}

TEST(LinkWatch, OneEndRedialsAfterALongCut) {
  EXPECT_FALSE(Redials(0, 9s, kLed, kLed));
  EXPECT_TRUE(Redials(1, 9s, kLed, kLed));
  EXPECT_TRUE(Redials(0, 9s, kLeaderless, kLed));
  EXPECT_FALSE(Redials(1, 9s, kLeaderless, kLed));
}

TEST(LinkWatch, NobodyRedialsAfterAShortCutOrARestart) {
  EXPECT_FALSE(Redials(1, 1s, kLed, kLed));
  EXPECT_FALSE(Redials(1, 9s, kRestarted, kLed));
}

}  // namespace
}  // namespace paceline

// Which requests are one stop, and whom it reaches.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

class StopRequests : public LedgerTest {
 protected:
  // Whether it is a new stop.
  bool Ask(const std::string& worker, const std::string& name) {
    const uint64_t before = state().stops();
    pb::Command::Stop& stop = *Command(Worker(worker).session()).mutable_stop();
    stop.set_name(name);
    stop.set_first_member(Worker(worker).member());
    Commit();
    EXPECT_EQ(LastOutcome().error(), "");
    return state().stops() > before;
  }

  void Connect(const std::string& name) {
    Join(name);
    Commit();
  }
};

TEST_F(StopRequests, OfOneNameAreOneStopHoweverLate) {
  Begin(kAsync, {"a", "b"});
  EXPECT_TRUE(Ask("a", "first"));
  Advance("a", 5);
  EXPECT_TRUE(Ask("a", "second"));
  ledger_ = Ledger(state());
  EXPECT_FALSE(Ask("b", "first"));
  EXPECT_FALSE(Ask("a", "first"));
  EXPECT_FALSE(Ask("b", "second"));
  EXPECT_EQ(state().finally_stopped_member(), 0);
}

TEST_F(StopRequests, AreNewFromAWorkerThatTheNameHasNotReached) {
  Begin(3, {"a"});
  EXPECT_TRUE(Ask("a", "enough"));
  Connect("a");
  EXPECT_TRUE(Ask("a", "enough"));
  EXPECT_FALSE(Ask("a", "enough"));
  EXPECT_EQ(state().named_stops_size(), 1);
}

TEST_F(StopRequests, ForTheLatestStopReachThoseThatHaveJoinedSince) {
  Begin(3, {"a"});
  Ask("a", "first");
  Ask("a", "second");
  Connect("b");
  EXPECT_FALSE(Ask("a", "first"));
  EXPECT_EQ(state().stopped_member(), Worker("a").member());
  EXPECT_FALSE(Ask("a", "second"));
  EXPECT_EQ(state().stopped_member(), Worker("b").member());
  EXPECT_FALSE(Ask("b", "second"));
}

TEST_F(StopRequests, WithNoNameAreFinalForAllThatAreConnected) {
  Begin(3, {"a", "b"});
  Ask("a", "first");
  EXPECT_TRUE(Ask("a", ""));
  EXPECT_FALSE(Ask("b", ""));
  Connect("c");
  EXPECT_EQ(state().finally_stopped_member(), Worker("b").member());
  EXPECT_TRUE(Ask("a", ""));
  EXPECT_EQ(state().finally_stopped_member(), Worker("c").member());
}

TEST_F(StopRequests, LeaveOnlyTheLatestNames) {
  Begin(3, {"a"});
  for (int stop = 0; stop <= 1024; ++stop) ASSERT_TRUE(Ask("a", fmt::format("{}", stop)));
  EXPECT_FALSE(Ask("a", "1"));
  EXPECT_TRUE(Ask("a", "0"));
}

TEST_F(StopRequests, InAnOldLogAreOneStopByTheCountThatTheyHaveSeen) {
  rules_ = kRulesWithNamedStops - 1;
  Begin(3, {"a"});
  EXPECT_TRUE(Ask("a", ""));
  Connect("b");
  EXPECT_EQ(state().stopped_member(), Worker("a").member());
  EXPECT_FALSE(Ask("a", ""));
  EXPECT_EQ(state().stopped_member(), Worker("b").member());
  EXPECT_EQ(state().finally_stopped_member(), 0);

  Step("a").set_cleared_stop(1);
  Command().mutable_stop()->set_extends(true);
  Commit();
  EXPECT_THAT(LastOutcome().error(), testing::HasSubstr("still under an earlier stop"));
}

}  // namespace
}  // namespace paceline

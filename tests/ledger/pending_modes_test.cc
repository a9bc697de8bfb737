// What becomes of a change of mode that a checkpoint holds as yet to come.
#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;

class PendingModes : public LedgerTest {
 protected:
  // The bounds of the first clocks after a rollback, to where lockstep had one clock left.
  std::vector<int64_t> BoundsAfterRollback() {
    Begin(kLockstep, {"a"});
    Advance("a", 3);
    SetMode(kAsync);
    Commit();
    const pb::LedgerState saved = state();
    Advance("a", 20);
    SetMode(5);
    Commit();

    pb::Command::Restore& restore = *Command().mutable_restore();
    restore.set_checkpoint(1);
    restore.set_replace(true);
    restore.set_finish(true);
    *restore.mutable_begin() = saved;
    Commit();
    EXPECT_EQ(LastOutcome().error(), "");
    Join("a");
    Commit();
    std::vector<int64_t> bounds(3);
    for (int64_t& bound : bounds) {
      bound = Step("a").bound();
      Commit();
    }
    return bounds;
  }
};

TEST_F(PendingModes, StayAsFarAheadThroughARollback) {
  EXPECT_THAT(BoundsAfterRollback(), ElementsAre(kLockstep, kAsync, kAsync));
}

TEST_F(PendingModes, ComeAtOnceInAnOldLog) {
  rules_ = kRulesWithPendingModes - 1;
  EXPECT_THAT(BoundsAfterRollback(), ElementsAre(kAsync, kAsync, kAsync));
}

}  // namespace
}  // namespace paceline

// What the ledger keeps so that a worker can learn which of its steps count.
#include "core/protocol/ledger/ended_members.h"

#include "core/protocol/ledger/archive_rows.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

class EndedMembers : public LedgerTest {
 protected:
  EndedMembers() {
    Genesis(kAsync).set_departed_kept(0);
    Join("w").set_default_name(true);
    next_.set_start(true);
    Commit();
    saved_ = state();
    Advance("w", 3);
    member_ = Worker("w").member();
  }

  std::optional<Clock> LastClock() {
    const pb::EndedMember* ended = FindEnded(state(), member_);
    return ended == nullptr ? std::nullopt : std::optional(ended->next_clock());
  }

  pb::LedgerState saved_;
  MemberId member_ = 0;
};

TEST_F(EndedMembers, OutlastTheirRecordAndARollback) {
  Depart("w", "silent");
  Commit();
  Commit();
  ASSERT_EQ(ledger_.FindWorker("w"), nullptr);
  pb::Command::Restore& restore = *Command().mutable_restore();
  restore.set_checkpoint(1);
  restore.set_replace(true);
  *restore.mutable_begin() = saved_;
  Commit();
  ASSERT_TRUE(ledger_.replacing());
  EXPECT_EQ(LastClock(), 3);
}

TEST_F(EndedMembers, OutlastThousandsOfTakeoversButNotAll) {
  const auto take_over = [&](int times) {
    for (int i = 0; i < times; ++i) {
      Join("w");
      Commit();
    }
  };
  take_over(4096);
  EXPECT_EQ(LastClock(), 3);
  take_over(4097);
  EXPECT_EQ(LastClock(), std::nullopt);
}

TEST_F(EndedMembers, OneThatLeftForARefusalIsNoPasserBy) {
  Depart("w");
  next_.mutable_departures(0)->set_refused(true);
  Commit();
  EXPECT_TRUE(EntryOf(Worker("w")));
  Commit();
  EXPECT_EQ(LastClock(), 3);
}

}  // namespace
}  // namespace paceline

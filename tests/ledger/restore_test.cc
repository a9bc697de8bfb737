#include <gmock/gmock.h>

#include <cmath>

#include "core/protocol/client/restore_script.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::HasSubstr;

class Restores : public LedgerTest {
 protected:
  // Saves a job in which "ahead" has skipped to clock 9, and lockstep is due from clock 5.
  // Then starts a new one.
  Restores() {
    Begin(3, {"ahead", "behind"});
    Step("ahead", 9).set_cursor("part-7");
    Step("behind");
    pb::TableSpec& table = *Command().mutable_declare();
    table.set_name("tower");
    table.set_size(4);
    Commit();
    SetMode(kLockstep);
    Commit();
    saved_ = state();
    ledger_ = Ledger();
    Genesis(kAsync);
    Commit();
  }

  pb::Command::Restore& Restore() {
    pb::Command& command = Command();
    command.set_has_upload(true);
    command.mutable_restore()->set_checkpoint(1);
    return *command.mutable_restore();
  }

  pb::LedgerState saved_;
};

TEST_F(Restores, EveryoneBeginsAtOneClockAndAPendingModeChangeStillComes) {
  *Restore().mutable_begin() = saved_;
  Restore().set_finish(true);
  Commit();
  Join("ahead");
  Join("new");
  next_.set_start(true);
  Commit();
  EXPECT_EQ(Worker("ahead").next_clock(), 1);
  EXPECT_EQ(Worker("ahead").cursor(), "part-7");
  EXPECT_EQ(Worker("new").next_clock(), 1);
  EXPECT_EQ(BoundAt(state().schedule(), 4), 3);
  EXPECT_EQ(BoundAt(state().schedule(), 5), kLockstep);
}

// Two restores of one checkpoint may mix their uploads in any order.
TEST_F(Restores, NoRowOfTheArchiveIsSentWithTwoValues) {
  pb::WorkerRecord outdated = saved_.workers(0);
  outdated.set_cursor("part-1");
  SliceBuilder slices(1);
  AddRows(EntryOf(outdated).value(), slices);
  const Payload archive = slices.Finish().front();
  const auto for_each_section = [&](const auto& /*tables*/, const auto& visit) {
    for (const Section& section : DecodeSlice(archive)) visit(section);
  };
  std::vector<std::string> cursors;
  const auto send = [&](const pb::Command& /*command*/, const std::vector<Payload>& upload) {
    if (upload.empty()) return;
    for (const Section& section : DecodeSlice(upload.front())) {
      pb::WorkerRecord worker;
      ASSERT_TRUE(worker.ParseFromString(RecordIn(section.values).value()));
      cursors.push_back(worker.cursor());
    }
  };
  RestoreScript({1, saved_, 0, for_each_section}, {.replace = true}).SendTheRest({}, {send, [] {}});
  EXPECT_THAT(cursors, testing::ElementsAre("part-7"));
}

TEST_F(Restores, AWorkerThatJoinsInTheSameRoundComesFirst) {
  Join("early");
  *Restore().mutable_begin() = saved_;
  Commit();
  EXPECT_THAT(LastOutcome().error(), HasSubstr("already has workers"));
  EXPECT_TRUE(ledger_.catalog().empty());
}

TEST_F(Restores, RowsCountOnlyWhileTheRestoreIsUnderWay) {
  Restore();
  EXPECT_TRUE(Commit().uploads.empty());
  *Restore().mutable_begin() = saved_;
  Commit();
  Restore().set_finish(true);
  Restore();  // From a second process that restores the same checkpoint.
  EXPECT_THAT(Commit().uploads, testing::ElementsAre(0));
}

TEST_F(Restores, AMalformedLedgerChangesNothing) {
  const std::vector<void (*)(pb::LedgerState&)> faults = {
      [](auto& saved) { saved.clear_schedule(); },
      [](auto& saved) { saved.mutable_schedule(0)->set_bound(-2); },
      [](auto& saved) { saved.set_highest_clock(std::numeric_limits<Clock>::max()); },
      [](auto& saved) { saved.set_progress(NAN); },
      [](auto& saved) { saved.mutable_tables(0)->clear_rates(); },
      [](auto& saved) { saved.mutable_tables(0)->mutable_spec()->clear_size(); },
      [](auto& saved) { *saved.add_tables() = saved.tables(0); }};
  for (const auto fault : faults) {
    fault(*Restore().mutable_begin() = saved_);
    Commit();
    EXPECT_NE(LastOutcome().error(), "");
    EXPECT_FALSE(ledger_.restoring());
    EXPECT_TRUE(ledger_.catalog().empty());
  }
}

}  // namespace
}  // namespace paceline

// Declarations, learning rates and how much a round counts for.
#include <gmock/gmock.h>

#include "core/protocol/client/known_tables.h"
#include "core/protocol/coordinator/views.h"
#include "core/protocol/ledger/tables.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class Tables : public LedgerTest {
 protected:
  void Declare(uint32_t dim, double lr = 0.5) {
    pb::Command& command = Command();
    command.set_has_upload(true);
    pb::TableSpec& spec = *command.mutable_declare();
    spec.set_name("ads");
    spec.set_dim(dim);
    spec.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
    spec.mutable_optimizer()->set_lr(lr);
  }

  void DeclareDense(const std::string& name, uint64_t megabytes_a_shard) {
    pb::TableSpec& spec = *Command().mutable_declare();
    spec.set_name(name);
    spec.set_size((megabytes_a_shard << 20) / sizeof(float) * state().shards());
  }

  RoundScale CommitAndWeigh() { return Commit().scale.value(); }
  double CommitForRate() { return CommitAndWeigh().tables.at(TableIdOf("ads")).lr; }
};

TEST_F(Tables, OnlyTheFirstDeclarationsUploadCounts) {
  Begin(3, {});
  Declare(16);
  Declare(16);
  const RoundEffect effect = Commit();
  EXPECT_EQ(effect.declared.size(), 1);
  EXPECT_THAT(effect.uploads, ElementsAre(0));
  EXPECT_EQ(LastOutcome().error(), "");
}

TEST_F(Tables, AnotherShapeIsAnErrorThatNamesBoth) {
  Begin(3, {});
  Declare(16);
  Declare(8);
  Commit();
  EXPECT_THAT(LastOutcome().error(), AllOf(HasSubstr("dim 16"), HasSubstr("dim 8")));
  EXPECT_EQ(ledger_.catalog().at(TableIdOf("ads")).dim(), 16);
}

TEST_F(Tables, ABadCommandChangesNothing) {
  Begin(3, {"a"});
  SetMode(-2);
  Command().mutable_set_rate()->set_lr(0.1);
  Command().mutable_configure()->set_window(0);
  Command().set_evict("nobody");
  Commit();
  ASSERT_EQ(state().outcomes_size(), 4);
  for (const pb::Outcome& outcome : state().outcomes()) EXPECT_NE(outcome.error(), "");
  EXPECT_EQ(state().schedule_size(), 1);
  EXPECT_EQ(state().settings().window(), DefaultSettings().window());
}

TEST_F(Tables, ARoundWithoutStepsRunsNoOptimizer) {
  Begin(kLockstep, {"a"});
  Declare(1);
  EXPECT_FALSE(Commit().scale.has_value());
}

TEST_F(Tables, ARateChangesAtItsBoundary) {
  Begin(1, {"a", "b"});
  Declare(1);
  Command().mutable_set_rate()->set_lr(0.25);
  Commit();
  ASSERT_EQ(LastOutcome().boundary(), 2);
  Advance("b", 1);
  Advance("a", 1);
  Step("a");
  EXPECT_EQ(CommitForRate(), 0.5);
  Step("a");
  Step("b");
  EXPECT_EQ(CommitForRate(), 0.375);
  Step("b");
  EXPECT_EQ(CommitForRate(), 0.25);
}

TEST_F(Tables, ADeclarationMayNameAnyRateThatTheTableHasHad) {
  Begin(1, {});
  Declare(1);
  for (const double lr : {0.25, 0.125, 0.0625}) {
    Command().mutable_set_rate()->set_lr(lr);
    Commit();
  }
  for (const double lr : {0.5, 0.25, 0.125, 0.0625}) {
    Declare(1, lr);
    Commit();
    EXPECT_EQ(LastOutcome().error(), "") << lr;
  }
  EXPECT_EQ(RateAt(state().tables(0), state().minimum()), 0.0625);
  Declare(1, 0.3);
  Commit();
  EXPECT_THAT(LastOutcome().error(), AllOf(HasSubstr("lr=0.0625"), HasSubstr("lr=0.3")));
}

TEST_F(Tables, AChangeOfRateThatALaggardWouldMissIsRefusedForEveryTable) {
  Begin(kAsync, {"fast", "slow"});
  Declare(1);
  std::map<Clock, double> granted;
  const auto change = [&](double lr, const std::string& table) {
    Advance("fast", Worker("fast").next_clock() + 1);
    pb::Command::SetRate& rate = *Command().mutable_set_rate();
    rate.set_lr(lr);
    rate.set_table(table);
    Commit();
    if (LastOutcome().error().empty()) granted[LastOutcome().boundary()] = lr;
    return LastOutcome().error();
  };
  for (int lr = 1; lr < 64; ++lr) ASSERT_EQ(change(lr, "ads"), "");
  pb::TableSpec other = state().tables(0).spec();
  other.set_name("other");
  *Command().mutable_declare() = other;
  Commit();
  pb::LedgerState other_first = state();
  other_first.mutable_tables()->SwapElements(0, 1);
  ledger_ = Ledger(other_first);

  EXPECT_THAT(change(64, ""), AllOf(HasSubstr("'slow' is at clock 0"), HasSubstr("'ads'")));
  EXPECT_EQ(state().tables(0).rates_size(), 1);
  EXPECT_EQ(RateAt(state().tables(1), 0), 0.5);
  for (const auto& [clock, lr] : granted) EXPECT_EQ(RateAt(state().tables(1), clock), lr);
  Advance("slow", granted.begin()->first);
  EXPECT_EQ(change(64, ""), "");
}

TEST_F(Tables, AChangeToTheDeclaredRateIsMarkedEvenAtTheFirstClock) {
  Genesis(1);
  Declare(1);
  Commit();
  EXPECT_FALSE(state().tables(0).rates(0).is_change());
  Command().mutable_set_rate()->set_lr(0.5);
  Commit();
  ASSERT_EQ(state().tables(0).rates(0).from_clock(), 0);
  EXPECT_TRUE(state().tables(0).rates(0).is_change());
}

TEST_F(Tables, InAnOldLogRatesDoNotPileUpBehindALaggard) {
  rules_ = kRulesWithKeptRates - 1;
  Begin(kAsync, {"fast", "stuck"});
  Declare(1);
  for (int clock = 1; clock <= 500; ++clock) {
    Command().mutable_set_rate()->set_lr(1.0 / clock);
    Advance("fast", clock);
  }
  EXPECT_LT(state().tables(0).ByteSizeLong(), 1500);
  EXPECT_EQ(RateAt(state().tables(0), 1000), 1.0 / 500);
}

TEST_F(Tables, AViewBringsOnlyNewTablesAndNewRates) {
  Begin(1, {});
  KnownTables known;
  const auto tables_in_view = [&] {
    Commit();
    pb::ClientBeat beat;
    beat.set_catalog_version(known.version());
    pb::LedgerView view;
    FillLedgerView(ledger_, beat, view);
    known.Learn(view);
    return view.changed_tables_size();
  };
  DeclareDense("first", 1);
  Declare(1);
  EXPECT_EQ(tables_in_view(), 2);
  EXPECT_EQ(tables_in_view(), 0);
  DeclareDense("third", 1);
  EXPECT_EQ(tables_in_view(), 1);
  Command().mutable_set_rate()->set_lr(0.25);
  EXPECT_EQ(tables_in_view(), 1);
  EXPECT_EQ(known.catalog().size(), 3);
  EXPECT_EQ(known.NumberOf(TableIdOf("third")), 2);
  EXPECT_EQ(RateAt(*known.RecordOf(TableIdOf("ads")), state().minimum()), 0.25);
}

TEST_F(Tables, DeclarationsOfOneRoundShareTheRoomThatIsLeft) {
  Begin(1, {});
  next_.set_free_bytes(100 << 20);
  DeclareDense("a", 60);
  DeclareDense("b", 60);
  DeclareDense("c", 40);
  EXPECT_EQ(Commit().declared.size(), 2);
  EXPECT_THAT(state().outcomes(1).error(), HasSubstr("'b' needs 60 MB on each shard"));
  EXPECT_EQ(ledger_.DenseBytesDeclaredAfter(ledger_.version() - 1), 100 << 20);
  EXPECT_EQ(ledger_.DenseBytesDeclaredAfter(ledger_.version()), 0);
}

TEST_F(Tables, ADenseTableNeedsRoomForItsRoundsToo) {
  Begin(1, {});
  next_.set_free_bytes(100 << 20);
  next_.set_reserves_rounds(true);
  DeclareDense("a", 40);
  DeclareDense("b", 30);
  EXPECT_EQ(Commit().declared.size(), 1);
  EXPECT_THAT(state().outcomes(0).error(), HasSubstr("needs 120 MB on each shard"));
}

TEST_F(Tables, OnlyOneSessionAtATimeLoadsATable) {
  Begin(1, {});
  const auto load = [&](Peer session, bool finish, Version take_over_at = 0) {
    pb::Command& command = Command(session);
    command.set_has_upload(true);
    command.mutable_load()->mutable_spec()->set_name("ads");
    command.mutable_load()->mutable_spec()->set_dim(1);
    command.mutable_load()->set_finish(finish);
    command.mutable_load()->set_take_over_at(take_over_at);
    return !Commit().uploads.empty();
  };
  EXPECT_TRUE(load(1, false));
  const Version stalled_at = ledger_.version();
  EXPECT_FALSE(load(2, false));
  EXPECT_TRUE(load(2, false, stalled_at));
  EXPECT_FALSE(load(1, true, stalled_at));
  EXPECT_TRUE(load(2, true));
  EXPECT_FALSE(load(2, true, ledger_.version()));
}

TEST_F(Tables, ALockstepRoundIsAWholeClockWithNoAge) {
  Begin(kLockstep, {"a", "b"});
  for (int clock = 0; clock < 3; ++clock) {
    Step("a").set_examples(30);
    pb::Step& trimmed = Step("b");
    trimmed.set_examples(10);
    trimmed.set_read_progress(0);
    const RoundScale scale = CommitAndWeigh();
    EXPECT_EQ(scale.share, 1);
    EXPECT_EQ(scale.age, 0);
    EXPECT_EQ(scale.clock_examples, 40);
  }
}

TEST_F(Tables, AShortRoundHasItsShareAndTheAgeOfItsReads) {
  Begin(kAsync, {"a", "b", "c", "d"});
  Advance("a", 8);
  Step("b").set_read_progress(0.5);
  const RoundScale scale = CommitAndWeigh();
  EXPECT_EQ(scale.share, 0.25);
  EXPECT_EQ(scale.age, 1.5);
}

}  // namespace
}  // namespace paceline

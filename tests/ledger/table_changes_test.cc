#include <gmock/gmock.h>

#include <random>

#include "core/model/optimizer.h"
#include "core/protocol/client/known_tables.h"
#include "core/protocol/coordinator/command_filter.h"
#include "core/protocol/coordinator/views.h"
#include "core/protocol/ledger/table_changes.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::HasSubstr;

class TableChanges : public LedgerTest {
 protected:
  TableChanges() { Begin(3, {"w"}); }

  static pb::TableSpec Spec(const std::string& name, uint32_t dim, int64_t expire_after = 0) {
    pb::TableSpec spec;
    spec.set_name(name);
    spec.set_dim(dim);
    spec.set_expire_after(expire_after);
    return spec;
  }
  void Declare(const pb::TableSpec& spec) {
    *Command().mutable_declare() = spec;
    Commit();
  }
  void Drop(const std::string& name) {
    Command().set_drop(name);
    Commit();
  }
  void SetExpiry(const std::string& name, int64_t expire_after) {
    pb::TableChange& change = *Command().mutable_alter();
    change.set_name(name);
    change.set_expire_after(expire_after);
    Commit();
  }
  void Tell(KnownTables& client) const {
    pb::ClientBeat beat;
    beat.set_catalog_version(client.version());
    pb::LedgerView view;
    FillLedgerView(ledger_, beat, view);
    client.Learn(view);
  }
};

TEST_F(TableChanges, OnlyTheFirstOfTheWorkersThatReplaceAnOptimizerChangesAnything) {
  pb::TableSpec spec = Spec("t", 4);
  *spec.mutable_optimizer() = MakeOptimizer("Adagrad", {});
  Declare(spec);
  const auto replace = [&] {
    pb::TableChange& change = *Command().mutable_alter();
    change.set_name("t");
    change.set_reset_state(true);
    change.set_expire_after(5);  // No worker may change that.
    *change.mutable_declared() = spec;
    Commit();
    return state().reshaped_at();
  };
  *spec.mutable_optimizer() = MakeOptimizer("Adam", {});
  const Version first = replace();
  EXPECT_EQ(first, state().version());
  EXPECT_EQ(replace(), first);
  EXPECT_EQ(Describe(state().tables(0).spec()), Describe(spec));

  *spec.mutable_optimizer() = MakeOptimizer("SGD", {});
  spec.set_dim(5);
  EXPECT_EQ(replace(), first);
  EXPECT_THAT(LastOutcome().error(), HasSubstr("cannot be declared as"));
}

TEST_F(TableChanges, ARepeatOfTheLastAcceptedDeclarationNeverChangesATable) {
  std::mt19937 random(1);
  const auto draw = [&] {
    pb::Optimizer optimizer = MakeOptimizer(random() % 2 == 0 ? "Adagrad" : "Adam",
                                            {{"lr", 1 + random() % 2}, {"eps", 1 + random() % 2}});
    optimizer.set_clip(static_cast<double>(random() % 3));
    return optimizer;
  };
  const auto alter = [&]() -> pb::TableChange& {
    pb::TableChange& change = *Command().mutable_alter();
    change.set_name("t");
    change.set_reset_state(true);
    return change;
  };
  pb::TableSpec script = Spec("t", 4);
  *script.mutable_optimizer() = draw();
  Declare(script);
  for (int turn = 0; turn < 2000; ++turn) {
    const uint32_t action = random() % 4;
    const pb::Optimizer before = script.optimizer();
    const double scripts_clip = ScriptsOptimizer(state().tables(0)).clip();
    if (action == 0) *alter().mutable_optimizer() = draw();
    if (action == 1) alter().set_clip(draw().clip());
    if (action == 2) Command().mutable_set_rate()->set_lr(draw().lr());
    if (action == 3) {
      *script.mutable_optimizer() = draw();
      *alter().mutable_declared() = script;
    }
    const bool is_known = HasScriptNamed(script.optimizer(), state().tables(0));
    Commit();
    if (is_known && !LastOutcome().error().empty()) *script.mutable_optimizer() = before;
    if (!is_known) {
      ASSERT_EQ(LastOutcome().error(), "") << turn;
      pb::Optimizer in_force = state().tables(0).spec().optimizer();
      if (scripts_clip == script.optimizer().clip()) in_force.set_clip(scripts_clip);
      ASSERT_EQ(Describe(in_force), Describe(script.optimizer())) << turn;
    }
    const std::string table = state().tables(0).SerializeAsString();
    *alter().mutable_declared() = script;
    ASSERT_FALSE(Commit().altered) << turn;
    ASSERT_EQ(state().tables(0).SerializeAsString(), table) << turn;
  }
}

TEST_F(TableChanges, WhiteningNeedsRoomForItsMoments) {
  pb::TableSpec spec;
  spec.set_name("wide");
  spec.set_dim(4096);
  *spec.mutable_optimizer() = MakeOptimizer("WhitenedAdagrad", {});
  for (const uint64_t kib : {511, 512}) {
    next_.set_free_bytes(kib << 10);
    *Command().mutable_declare() = spec;
    Commit();
    EXPECT_EQ(LastOutcome().error().find("has room for only") != std::string::npos, kib < 512);
  }
}

TEST_F(TableChanges, DroppedTablesLeaveNothingThatGrows) {
  for (int day = 0; day < 100; ++day) {
    Declare(Spec(std::to_string(day), 4));
    Step("w");
    Drop(std::to_string(day));
  }
  EXPECT_EQ(state().tables_size(), 1);
  EXPECT_TRUE(Ledger(state()).catalog().empty());
  Drop("0");
  EXPECT_THAT(LastOutcome().error(), HasSubstr("no table named '0'"));
}

TEST_F(TableChanges, AClientFollowsNamesThatSwapNumbersAndKeepsItsOldSpecs) {
  for (const char* name : {"a", "b", "c"}) Declare(Spec(name, 1));
  KnownTables client;
  Tell(client);
  const pb::TableSpec& first_a = client.catalog().at(TableIdOf("a"));
  for (const char* name : {"a", "b", "c"}) Drop(name);
  Declare(Spec("b", 1));
  Declare(Spec("a", 2));
  Tell(client);
  EXPECT_EQ(client.catalog().size(), 2);
  EXPECT_EQ(client.catalog().at(TableIdOf("a")).dim(), 2);
  EXPECT_EQ(client.NumberOf(TableIdOf("a")), 1);
  EXPECT_EQ(client.NumberOf(TableIdOf("b")), 0);
  EXPECT_EQ(first_a.dim(), 1);
}

TEST_F(TableChanges, ALateCopyOfADeclarationDoesNotBringADroppedTableBack) {
  Declare(Spec("a", 1));
  *Command().mutable_declare() = Spec("a", 1);
  const pb::Command late = std::exchange(next_, {}).commands(0);
  Drop("a");
  EXPECT_FALSE(CommandFilter(ledger_).NeedsRound(Role::kWorker, late));
}

TEST_F(TableChanges, ALoaderDoesNotFinishATableThatWasDroppedUnderIt) {
  *Command().mutable_load()->mutable_spec() = Spec("a", 1);
  Commit();
  Drop("a");
  pb::Command::Load& last = *Command().mutable_load();
  *last.mutable_spec() = Spec("a", 1);
  last.set_finish(true);
  Commit();
  EXPECT_TRUE(ledger_.catalog().empty());
}

TEST_F(TableChanges, AScriptMayNameAnyValueThatAnOptionHasHad) {
  Declare(Spec("a", 1, 1000));
  for (int expire_after = 1; expire_after <= 100; ++expire_after) SetExpiry("a", expire_after);
  for (const int64_t known : {1000, 99, 100}) {
    EXPECT_EQ(ledger_.DeclarationError(Spec("a", 1, known)), "");
  }
  EXPECT_THAT(ledger_.DeclarationError(Spec("a", 1, 500)), HasSubstr("expire_after=100"));
  SetExpiry("a", -1);
  EXPECT_THAT(LastOutcome().error(), HasSubstr("expire_after must be"));
  EXPECT_EQ(ledger_.catalog().at(TableIdOf("a")).expire_after(), 100);
}

TEST_F(TableChanges, NoNewSnapshotSharesOneFromBeforeADrop) {
  Declare(Spec("a", 1));
  for (int pins = 0; pins < 13; ++pins) {
    Step("w");
    Command().mutable_pin();
    Commit();
  }
  Drop("a");
  Command().mutable_pin()->set_may_be_older(true);
  Commit();
  EXPECT_EQ(LastOutcome().pinned(), ledger_.version());
}

TEST_F(TableChanges, ARollbackThatCannotFitIsRefusedBeforeItChangesAnything) {
  Declare(Spec("a", 1));
  pb::Command::Restore& restore = *Command().mutable_restore();
  restore.set_checkpoint(1);
  restore.set_replace(true);
  restore.set_bytes(100 << 20);
  *restore.mutable_begin() = state();
  next_.set_capacity_bytes(10 << 20);
  Commit();
  EXPECT_THAT(LastOutcome().error(), HasSubstr("has room for only 10 MB"));
  EXPECT_EQ(ledger_.live().size(), 1);
  EXPECT_FALSE(ledger_.restoring());
}

class FullShard : public LedgerTest, public testing::WithParamInterface<uint32_t> {};

using FullShardOfNewcomers = LedgerTest;

TEST_F(FullShardOfNewcomers, AgesRowsAlikeIfWorkersReturnUnderNewNames) {
  rules_ = kRulesWithExactAges;
  Begin(kAsync, {"a0", "b0", "c0"});
  const Clock before = ledger_.TrainingClock();
  for (int step = 0; step < 10; ++step) {
    for (const std::string name : {"a", "b", "c"}) {
      Depart(name + std::to_string(step));
      next_.mutable_departures(0)->set_crowded_out(true);
      Commit();
      Join(name + std::to_string(step + 1));
      Commit();
    }
    EXPECT_EQ(ledger_.TrainingClock(), before + step);
  }
}

INSTANTIATE_TEST_SUITE_P(EarlierRules, FullShard,
                         testing::Values(kRulesWithLateClocks, kRulesWithExactAges));

TEST_P(FullShard, AgesRowsByOneClockForEachStepOfTheWholeFleet) {
  rules_ = GetParam();
  Begin(kAsync, {"a", "b", "c"});
  const Clock before = ledger_.TrainingClock();
  for (int step = 0; step < 10; ++step) {
    for (const std::string name : {"a", "b", "c"}) {
      Depart(name);
      next_.mutable_departures(0)->set_crowded_out(true);
      const RoundEffect effect = Commit();
      EXPECT_EQ(effect.scale.has_value(), step > 0 && name == "a");
      Join(name);
      Commit();
    }
    EXPECT_EQ(ledger_.TrainingClock(), before + step);
  }
}

}  // namespace
}  // namespace paceline

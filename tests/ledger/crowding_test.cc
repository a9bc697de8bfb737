#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RefusedSteps : public LedgerTest {
 protected:
  RefusedSteps() {
    Begin(kAsync, {"a", "b", "c"});
    for (const char* name : {"items", "users"}) {
      pb::TableSpec& spec = *Command().mutable_declare();
      spec.set_name(name);
      spec.set_dim(1);
      spec.set_expire_after(4);
    }
    Train(11);
  }

  void Train(int clocks) {
    for (; clocks > 0; --clocks) {
      for (const std::string& name : fleet_) Step(name).set_examples(1);
      Commit();
    }
  }

  // Each worker is refused room in "items" so often, and returns under a new name. Gives the clocks
  // below which its rows were evicted.
  std::vector<Clock> Refuse(int steps) {
    std::vector<Clock> evictions;
    for (; steps > 0; --steps) {
      for (std::string& name : fleet_) {
        Depart(name);
        next_.mutable_departures(0)->set_crowded_table(TableIdOf("items"));
        const RoundEffect effect = Commit();
        EXPECT_FALSE(effect.scale.has_value());
        for (const auto& [table, below] : effect.evicted) {
          EXPECT_EQ(table, TableIdOf("items"));
          EXPECT_EQ(state().pins().tables_changed(), ledger_.version());
          evictions.push_back(below);
        }
        Join(name += "+");
        Commit();
      }
    }
    return evictions;
  }

  std::vector<std::string> fleet_ = {"a", "b", "c"};
};

TEST_F(RefusedSteps, EachLostStepOfTheFleetCostsOneTableOneClockOfRowsButNeverTheLatest) {
  EXPECT_THAT(Refuse(1), IsEmpty());
  EXPECT_THAT(Refuse(2), ElementsAre(7, 8));
  EXPECT_THAT(Refuse(20), ElementsAre(9, 10));
  EXPECT_EQ(ledger_.TrainingClock(), 10);
}

TEST_F(RefusedSteps, RefusalsCountOnlyAgainstRowsFromBeforeThem) {
  EXPECT_THAT(Refuse(3), ElementsAre(7, 8));
  Train(1);
  ledger_ = Ledger(state());
  EXPECT_THAT(Refuse(3), ElementsAre(9, 10));
  EXPECT_THAT(Refuse(20), ElementsAre(8, 9, 10, 11));
}

TEST_F(RefusedSteps, ANewExpiryStartsTheCountAgain) {
  EXPECT_THAT(Refuse(3), ElementsAre(7, 8));
  pb::TableChange& change = *Command().mutable_alter();
  change.set_name("items");
  change.set_expire_after(100);
  Commit();
  EXPECT_THAT(Refuse(2), ElementsAre(-89));
}

TEST_F(RefusedSteps, ATableThatWasDroppedMeanwhileIsIgnored) {
  Command().set_drop("items");
  Commit();
  EXPECT_THAT(Refuse(3), IsEmpty());
}

}  // namespace
}  // namespace paceline

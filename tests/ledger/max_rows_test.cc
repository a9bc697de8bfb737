// Tables with `max_rows` must fit a shard together, with their counts for admission.
#include "core/protocol/ledger/max_rows.h"

#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::HasSubstr;

// Its two shards hold five million rows of 24 bytes.
class MaxRows : public LedgerTest {
 protected:
  std::string Declare(const std::string& name, uint64_t max_rows, uint32_t min_count = 0) {
    pb::TableSpec& spec = *Command().mutable_declare();
    spec.set_name(name);
    spec.set_dim(1);
    spec.set_max_rows(max_rows);
    spec.set_min_count(min_count);
    return Error();
  }

  pb::TableChange& Change(const std::string& name) {
    pb::TableChange& change = *Command().mutable_alter();
    change.set_name(name);
    return change;
  }

  std::string Error() {
    next_.set_capacity_bytes(uint64_t{72} << 20);
    Commit();
    return LastOutcome().error();
  }
};

TEST_F(MaxRows, CountsTakeTheirShare) {
  Begin(0, {});
  EXPECT_THAT(Declare("ids", 4'000'000, 2), HasSubstr("no room for 4000000 rows"));
  EXPECT_EQ(Declare("ids", 4'000'000), "");
  Change("ids").set_min_count(2);
  EXPECT_THAT(Error(), HasSubstr("no room for 4000000 rows"));
}

TEST_F(MaxRows, TablesShareTheRoom) {
  Begin(0, {});
  EXPECT_EQ(Declare("first", 3'000'000), "");
  EXPECT_THAT(Declare("second", 3'000'000), HasSubstr("other tables' max_rows"));
  EXPECT_EQ(Declare("second", 1'000'000), "");
}

TEST_F(MaxRows, BoundsFromEarlierRulesStandAndCanBeLowered) {
  rules_ = kRulesWithSmallerTables;
  Begin(0, {});
  EXPECT_EQ(Declare("first", 5'000'000, 2), "");
  EXPECT_EQ(Declare("second", 5'000'000), "");
  rules_ = kRules;
  EXPECT_EQ(Declare("second", 5'000'000), "");
  Change("first").set_max_rows(4'000'000);
  EXPECT_EQ(Error(), "");
  Change("first").set_max_rows(4'000'001);
  EXPECT_THAT(Error(), HasSubstr("no room"));
  EXPECT_EQ(MaxRowsError(state().tables(0).spec(), state(), /*shards=*/3, uint64_t{72} << 20), "");
}

}  // namespace
}  // namespace paceline

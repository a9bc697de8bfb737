// Dropping a table and changing its options, under a snapshot.
#include <numeric>

#include "model/sharded_model.h"

namespace paceline {
namespace {

using testing::ElementsAre;

TEST(Drop, FreesTheNameWhileASnapshotKeepsTheTable) {
  const auto old = SparseSpec("t", 1);
  ShardedModel model(1, {old});
  Shard& shard = model.shards().front();
  model.Push({{&old, Keys{1}, Floats{5}}});
  model.Commit();
  shard.Pin(1);
  model.Push({{&old, Keys{1}, Floats{1}}});
  model.Commit();
  shard.Drop(TableIdOf("t"));
  EXPECT_EQ(shard.rows() + shard.bytes(), 0);
  EXPECT_THAT([&] { model.Read(old, {1}); }, Refuses("unknown table"));

  const auto fresh = DenseSpec("t", 2);
  shard.Declare(fresh);
  EXPECT_THAT(model.Read(fresh), ElementsAre(0, 0));
  EXPECT_THAT(model.Read(old, {1}, 1), ElementsAre(5));
}

TEST(Alter, ANewExpiryStartsNowAndRevivesNothing) {
  auto spec = Trained(SparseSpec("t", 2), pb::Optimizer::ADAM);
  ShardedModel model(1, {spec});
  ShardedModel unaltered(1, {spec});
  const Floats initial = model.Read(spec, {1});
  const auto train = [&](uint64_t key, int64_t clock) {
    for (ShardedModel* each : {&model, &unaltered}) {
      each->Push({{&spec, Keys{key}, Floats{1, static_cast<float>(clock)}}});
      each->Commit({.share = 1, .clock = clock});
    }
  };
  train(1, 1);
  train(2, 100);

  spec.set_expire_after(80);
  model.Alter(spec);
  train(2, 180);
  EXPECT_EQ(model.Read(spec, {1, 2}), unaltered.Read(spec, {1, 2}));
  train(2, 181);
  spec.set_expire_after(0);
  model.Alter(spec);
  model.Load(model.Freeze());
  train(2, 1000);
  EXPECT_EQ(model.Read(spec, {1}), initial);
  EXPECT_EQ(model.Read(spec, {2}), unaltered.Read(spec, {2}));
}

TEST(Alter, LeavesASnapshotAsItWas) {
  auto spec = SparseSpec("t", 1);
  ShardedModel model(1, {spec});
  model.Push({{&spec, Keys{1}, Floats{5}}});
  model.Commit();
  model.shards().front().Pin(1);
  spec.set_expire_after(1);
  model.Alter(spec);
  model.Commit({.clock = 10});
  EXPECT_THAT(model.Read(spec, {1}), ElementsAre(0));
  EXPECT_THAT(model.Read(spec, {1}, 1), ElementsAre(5));
}

struct Row {
  float value = 0;
  int64_t pushed_at = 0;
};

void Age(std::vector<Row>& rows, int64_t expire_after, int64_t clock, bool restarts) {
  for (Row& row : rows) {
    if (restarts) row.pushed_at = clock;
    if (expire_after > 0 && clock - row.pushed_at > expire_after) row = {};
  }
}

// Whether each change starts the rows' ages again, as under earlier rules.
class Expiries : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Alter, Expiries, testing::Bool());

// Through images and snapshots.
TEST_P(Expiries, AnySeriesMatchesAPlainMap) {
  auto spec = SparseSpec("t", 1);
  ShardedModel model(1, {spec});
  std::mt19937_64 random(1);
  Keys all(20'000);
  std::iota(all.begin(), all.end(), 0);
  std::vector<Row> rows(all.size());
  Floats pinned;
  const auto values = [&] {
    Floats floats;
    for (const Row& row : rows) floats.push_back(row.value);
    return floats;
  };
  for (int64_t clock = 1; clock <= 400; ++clock) {
    const Keys keys = RandomKeys(clock == 1 ? 30'000 : 1000, all.size(), random);
    model.Push({{&spec, keys, Floats(keys.size(), 1)}});
    model.Commit({.share = 1, .clock = clock});
    for (const uint64_t key : keys) rows[key] = {rows[key].value + 1, clock};
    Age(rows, spec.expire_after(), clock, /*restarts=*/false);
    if (clock % 20 == 1) model.shards().front().Pin(clock);
    const int64_t expiry = std::array{0, 3, 17, 1000}.at(random() % 4);
    if (random() % 8 == 0 && expiry != spec.expire_after()) {
      const bool restarts = GetParam() || spec.expire_after() == 0;
      spec.set_expire_after(expiry);
      model.Alter(spec, GetParam());
      Age(rows, expiry, clock, restarts);
    }
    ASSERT_EQ(model.Read(spec, all), values()) << clock;
    if (clock % 20 == 1) pinned = values();
    ASSERT_EQ(model.Read(spec, all, (clock - 1) / 20 * 20 + 1), pinned) << clock;
    if (clock % 60 == 0) model.Load(model.Freeze());
  }
}

TEST(Alter, RowsThatHadExpiredAreFreedThoughExpiryIsOff) {
  auto spec = SparseSpec("t", 1);
  spec.set_expire_after(800);
  ShardedModel model(1, {spec});
  model.Push({{&spec, Keys{1}, Floats{1}}});
  model.Commit({.clock = 1});
  model.Push({{&spec, Keys{2}, Floats{1}}});
  model.Commit({.clock = 800});
  model.Commit({.clock = 802});
  ASSERT_EQ(model.shard(0).rows(), 2);
  spec.set_expire_after(0);
  model.Alter(spec);
  model.Commit({.clock = 902});
  EXPECT_EQ(model.shard(0).rows(), 1);
}

}  // namespace
}  // namespace paceline

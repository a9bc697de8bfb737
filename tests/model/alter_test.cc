// Dropping a table and changing its options, under a snapshot.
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

}  // namespace
}  // namespace paceline

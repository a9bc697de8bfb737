#include "model/sharded_model.h"

namespace paceline {
namespace {

void Train(ShardedModel& model, const pb::TableSpec& spec, const Keys& keys, int clock) {
  std::mt19937_64 random(clock);
  model.Push({{&spec, keys, RandomFloats(spec.size() + keys.size() * spec.dim(), random)}});
  model.Commit({.share = 1, .clock = clock});
}

void Replace(ShardedModel& model, const pb::TableSpec& spec, bool resets_state) {
  for (Shard& shard : model.shards()) shard.Alter(spec, resets_state);
  model.Alter(spec);  // For its catalog.
}

TEST(NewOptimizer, WithAResetTrainsAsANewTableFromTheSameWeights) {
  using Kind = pb::Optimizer;
  auto rows = SparseSpec("t", 3);
  rows.set_expire_after(50);
  rows.set_average(0.9);
  for (const pb::TableSpec& shape : {rows, SparseSpec("t", 3), DenseSpec("t", 20)}) {
    const Keys keys = KeysBelow(shape.dim() > 0 ? 3000 : 0);
    auto spec = Trained(shape, Kind::SGD);
    ShardedModel model(2, {spec});
    int clock = 0;
    Train(model, spec, keys, ++clock);
    for (const auto kind : {Kind::ADAM, Kind::ROW_WISE_ADAGRAD, Kind::RMSPROP, Kind::RMSPROP,
                            Kind::WHITENED_ADAGRAD, Kind::SGD}) {
      if (kind == Kind::WHITENED_ADAGRAD && shape.dim() == 0) continue;
      const Floats weights = model.Read(spec, keys);
      spec = Trained(shape, kind);
      Replace(model, spec, /*resets_state=*/true);
      ASSERT_TRUE(model.Read(spec, keys) == weights);
      if (kind == Kind::RMSPROP) model.Load(model.Freeze());
      ShardedModel fresh(2, {spec});
      fresh.Upload(SplitUpload(std::vector<TableRows>{{&spec, keys, weights}}, 2));
      for (const int end = clock + 3; clock < end;) {
        Train(model, spec, keys, ++clock);
        Train(fresh, spec, keys, clock);
      }
      ASSERT_TRUE(model.Read(spec, keys) == fresh.Read(spec, keys)) << Describe(spec);
    }
  }
}

TEST(NewOptimizer, KeepsTheStateThoughWeightDecayWidensTheRows) {
  auto spec = Trained(SparseSpec("t", 3), pb::Optimizer::ADAGRAD);
  spec.set_max_rows(1000);
  const Keys keys = KeysBelow(100);
  ShardedModel model(1, {spec});
  ShardedModel unchanged(1, {spec});
  auto decaying = spec;
  decaying.mutable_optimizer()->set_weight_decay(0.1);
  for (int clock = 1; clock < 4; ++clock) {
    for (ShardedModel* each : {&model, &unchanged}) Train(*each, spec, keys, clock);
    for (const auto& next : {decaying, spec}) Replace(model, next, /*resets_state=*/false);
  }
  EXPECT_EQ(model.Read(spec, keys), unchanged.Read(spec, keys));
}

TEST(NewOptimizer, LeavesRowsTheirAgesAndSnapshotsAndImagesAsTheyWere) {
  auto rows = SparseSpec("t", 3);
  rows.set_expire_after(5);
  const auto before = Trained(rows, pb::Optimizer::SGD);
  const auto after = Trained(rows, pb::Optimizer::ADAM);
  ShardedModel model(1, {before});
  const Keys keys = {1, 2, 3};
  const Floats initial = model.Read(before, keys);
  for (const int key : {1, 2, 3}) Train(model, before, Keys(1, key), 1000 + 3 * key);
  const Floats weights = model.Read(before, keys);
  const std::vector<ShardImage> images = model.Freeze();
  model.shards().front().Pin(1);
  Train(model, before, {3}, 1009);
  Replace(model, after, /*resets_state=*/true);
  EXPECT_EQ(model.Read(after, keys, 1), weights);
  Train(model, after, {3}, 1012);
  EXPECT_EQ(model.Read(after, {1, 2}), Floats(initial.begin(), initial.begin() + 6));
  EXPECT_EQ(model.Read(after, keys, 1), weights);
  model.Load(images);
  EXPECT_EQ(model.Read(before, keys), weights);
}

}  // namespace
}  // namespace paceline

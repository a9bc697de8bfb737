#include "core/model/constraint.h"

#include <cmath>

#include "core/model/block_layout.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::FloatNear;
using testing::Ge;
using testing::Le;

double LargestNorm(const Floats& values, size_t width) {
  double largest = 0;
  for (size_t first = 0; first < values.size(); first += width) {
    double squares = 0;
    for (size_t i = first; i < first + width; ++i) squares += 1.0 * values[i] * values[i];
    largest = std::max(largest, std::sqrt(squares));
  }
  return largest;
}

pb::TableSpec Matrix(uint64_t rows, uint64_t columns, pb::Optimizer::Kind kind) {
  auto spec = Trained(DenseSpec("t", rows * columns), kind);
  spec.add_shape(rows);
  spec.add_shape(columns);
  if (kind == pb::Optimizer::SHAMPOO) spec.mutable_optimizer()->set_block(8);
  spec.set_max_norm(0.7);
  spec.set_average(0.9);
  CutIntoBlocks(spec);
  return spec;
}

TEST(Constraint, LeavesAloneWhatItHasMadeAtAnyMagnitude) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    auto spec = SparseSpec("t", 1 + trial % 40);
    spec.set_store_bf16(trial % 3 == 0);
    spec.set_max_norm(std::pow(10.0, static_cast<double>(random() % 600) / 10 - 30));
    if (trial % 7 == 0) SetClamp(spec, -0.3, HUGE_VAL);
    Floats row = RandomFloats(spec.dim(), random);
    const float scale = std::pow(10.0F, static_cast<float>(random() % 67) - 30);
    for (float& x : row) x *= scale;
    const Constraint constraint(spec);
    constraint.Apply(row);
    ASSERT_LE(LargestNorm(row, row.size()), spec.max_norm());
    ASSERT_FALSE(constraint.Apply(row)) << Describe(spec);
  }
}

TEST(Constraint, HoldsForUpdatesAndAssignmentsThoughRowsAreRoundedTo16Bits) {
  for (const int variant : {0, 1, 2, 3}) {
    auto spec = SparseSpec("t", 5);
    if (variant / 2 == 1) spec.mutable_optimizer()->set_kind(pb::Optimizer::ROW_WISE_ADAGRAD);
    if (variant / 2 == 1) spec.mutable_optimizer()->set_lr(1);
    spec.set_store_bf16(variant % 2 == 1);
    SetClamp(spec, -0.3, 0.9);
    spec.set_max_norm(1.1);
    ShardedModel model(2, {spec});
    std::mt19937_64 random(1);
    const Keys keys = KeysBelow(500);
    for (int round = 0; round < 6; ++round) {
      const Floats values = RandomFloats(2500, random);
      const std::vector<TableRows> rows = {{&spec, keys, values}};
      round % 2 == 0 ? model.Upload(SplitUpload(rows, 2)) : model.Push(rows);
      model.Commit();
      const Floats weights = model.Read(spec, keys);
      EXPECT_THAT(weights, Each(AllOf(Ge(-0.3F), Le(0.9F))));
      EXPECT_THAT(LargestNorm(weights, 5), AllOf(Ge(1.09), Le(1.1)));
    }
    ShardedModel restored(3, {spec});
    restored.Restore(model.Freeze());
    EXPECT_EQ(restored.Read(spec, keys), model.Read(spec, keys));
  }
}

TEST(Constraint, ADenseTableHasTheSameRowsOnAnyShardsThoughTheyCrossPages) {
  for (const auto& spec :
       {Matrix(7, 100'003, pb::Optimizer::ADAM), Matrix(2, 3, pb::Optimizer::SGD),
        Matrix(30, 7, pb::Optimizer::SHAMPOO)}) {
    std::mt19937_64 random(1);
    const size_t columns = spec.shape(1);
    std::array models = {ShardedModel(1, {spec}), ShardedModel(3, {spec})};
    EXPECT_LE(LargestNorm(models[0].Read(spec), columns), 0.7);
    for (int round = 0; round < 3; ++round) {
      const Floats values = RandomFloats(spec.size(), random);
      const std::vector<TableRows> rows = {{&spec, {}, values}};
      for (ShardedModel& model : models) {
        round == 1 ? model.Upload(SplitUpload(rows, model.shards().size())) : model.Push(rows);
        round == 1 ? model.Trim() : model.Commit();
      }
      EXPECT_THAT(LargestNorm(models[0].Read(spec), columns), AllOf(Ge(0.6), Le(0.7)));
      EXPECT_TRUE(models[0].Read(spec) == models[1].Read(spec));
      models[1].Load(models[1].Freeze());
    }
    ShardedModel restored(2, {spec});
    restored.Restore(models[1].Freeze());
    restored.Trim();
    EXPECT_TRUE(restored.Read(spec) == models[0].Read(spec));
  }
}

TEST(Constraint, ANewOneChangesTheRowsButNotASnapshot) {
  auto sparse = SparseSpec("rows", 2);
  auto dense = DenseSpec("tower", 2);
  ShardedModel model(1, {sparse, dense});
  model.Push({{&sparse, Keys{1, 2}, Floats{3, 4, 0.25, 0}}, {&dense, {}, Floats{-1, 1}}});
  model.Commit();
  model.shards().front().Pin(1);
  sparse.set_max_norm(1);
  SetClamp(dense, 0, HUGE_VAL);
  for (const auto& spec : {sparse, dense}) model.Alter(spec);
  EXPECT_THAT(model.Read(sparse, {1, 2}),
              ElementsAre(FloatNear(0.6, 1e-6), FloatNear(0.8, 1e-6), 0.25, 0));
  EXPECT_THAT(model.Read(dense), ElementsAre(0, 1));
  EXPECT_THAT(model.Read(sparse, {1}, 1), ElementsAre(3, 4));
  EXPECT_THAT(model.Read(dense, {}, 1), ElementsAre(-1, 1));
}

}  // namespace
}  // namespace paceline

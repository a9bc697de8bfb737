#include "core/protocol/wire/hints.h"

#include <cmath>

#include "core/protocol/replica/delta_traits.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

constexpr uint32_t kShards = 3;

// Steps on a tower that reduces by mean, rows that reduce by sum, and counts that only add.
class SketchedWave : public testing::Test {
 protected:
  SketchedWave() { tower_.set_reduce_mean(true); }

  void Push(const Floats& dense, const Keys& keys, const Floats& sparse) {
    const Floats counts(counts_.size(), 1e6);
    const std::vector<TableRows> rows = {{.spec = &tower_, .values = dense},
                                         {&rows_, keys, sparse},
                                         {.spec = &counts_, .values = counts}};
    steps_.push_back(SplitIntoSlices(rows, kShards));
    pb::Preview::Hint hint;
    hint.add_steps();
    *hint.mutable_sketch() = SketchOf(steps_.back(), rows);
    AddHint(sum_, hint);
  }

  // The sketch's norms over the round's: of the means, and of the sums. It ends the wave.
  std::array<double, 2> Ratios() {
    Catalog catalog;
    for (const auto* spec : {&tower_, &rows_, &counts_}) catalog[TableIdOf(spec->name())] = *spec;
    std::array<double, 2> exact{};
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      Summer summer({shard, kShards}, RunInTurn);
      for (const std::vector<Payload>& step : steps_) summer.Add({&step[shard], 1});
      const pb::Squares part = DeltaTraits(catalog).SquaresOf(summer.Finish());
      exact[0] += part.of_means();
      exact[1] += part.of_sums();
    }
    steps_.clear();
    const pb::Squares told = SquaresOf(std::exchange(sum_, {})).value();
    return {std::sqrt(told.of_means() / exact[0]), std::sqrt(told.of_sums() / exact[1])};
  }

  void PushRandom() {
    const Keys keys = RandomKeys(300, 1000, random_);
    Push(RandomFloats(tower_.size(), random_), keys,
         RandomFloats(keys.size() * rows_.dim(), random_));
  }

  pb::TableSpec tower_ = Trained(DenseSpec("tower", 20'001), pb::Optimizer::ADAM);
  pb::TableSpec rows_ = Trained(SparseSpec("rows", 16), pb::Optimizer::ADAGRAD);
  pb::TableSpec counts_ = DenseSpec("counts", 10);
  std::mt19937_64 random_{1};
  std::vector<std::vector<Payload>> steps_;
  pb::Preview::Hint sum_;
};

TEST_F(SketchedWave, HasTheNormOfItsRoundWithinTheStatedError) {
  constexpr int kWaves = 100;
  double squared_errors = 0;
  for (int wave = 0; wave < kWaves; ++wave) {
    rows_.set_dim(std::array{1, 16, 64, 700}[wave % 4]);
    for (int step = 0; step < 2; ++step) PushRandom();
    for (const double ratio : Ratios()) squared_errors += (ratio - 1) * (ratio - 1);
  }
  EXPECT_LT(std::sqrt(squared_errors / (2 * kWaves)), 0.036);
}

TEST_F(SketchedWave, SeesStepsThatAgreeOrCancel) {
  const Keys keys = KeysBelow(2000);
  for (const float last : {1.0F, -6.9F}) {
    for (int step = 0; step < 8; ++step) {
      const float value = step < 7 ? 1 : last;
      Push(Floats(tower_.size(), value), keys, Floats(keys.size() * rows_.dim(), value));
    }
    EXPECT_THAT(Ratios(), testing::Each(testing::DoubleNear(1, 0.1)));
  }
}

TEST_F(SketchedWave, SeesOneOutlierExactly) {
  PushRandom();
  Floats row(rows_.dim());
  row[3] = 1e6;
  Push(Floats(tower_.size()), {123'456}, row);
  EXPECT_NEAR(Ratios()[1], 1, 1e-3);
}

TEST(Sketch, HoldsForTwoSmallTablesWithTheSameGradient) {
  const Floats ones(2, 1);
  const Keys key = {7};
  for (int pair = 0; pair < 1000; ++pair) {
    const std::string name = std::to_string(pair);
    const auto wide = Trained(DenseSpec("wide" + name, 1), pb::Optimizer::SGD);
    const auto deep = Trained(DenseSpec("deep" + name, 1), pb::Optimizer::SGD);
    const auto biases = Trained(SparseSpec("biases" + name, 1), pb::Optimizer::SGD);
    const std::span one = std::span(ones).first(1);
    const TableRows first = {.spec = &wide, .values = one};
    for (const TableRows& second : {TableRows{.spec = &deep, .values = one}, {&biases, key, one}}) {
      const std::vector rows = {first, second};
      pb::Preview::Hint hint;
      hint.add_steps();
      *hint.mutable_sketch() = SketchOf(SplitIntoSlices(rows, 3), rows);
      EXPECT_NEAR(std::sqrt(SquaresOf(hint).value().of_sums() / 2), 1, 0.15) << name;
    }
  }
}

TEST(Hints, OfSeveralStepsNameEachTableOnceThatAnyReadsExactly) {
  pb::Preview::Hint sum;
  for (const TableId table : {2, 1, 2}) {
    pb::Preview::Hint part;
    part.add_read_exactly(table);
    AddHint(sum, part);
  }
  EXPECT_THAT(sum.read_exactly(), testing::ElementsAre(1, 2));
}

TEST_F(SketchedWave, HasNoNormIfAStepLacksASoundSketch) {
  PushRandom();
  pb::Preview::Hint bare;
  bare.add_steps();
  pb::Preview::Hint malformed = sum_;
  malformed.mutable_sketch()->add_of_sums(1);
  pb::Preview::Hint overflowed = sum_;
  overflowed.mutable_sketch()->set_of_sums(0, INFINITY);
  for (const pb::Preview::Hint& part : {bare, malformed, overflowed}) {
    pb::Preview::Hint sum = sum_;
    AddHint(sum, part);
    EXPECT_FALSE(SquaresOf(sum));
  }
}

}  // namespace
}  // namespace paceline

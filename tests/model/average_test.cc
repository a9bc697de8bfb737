#include <cmath>

#include "tests/model/sharded_model.h"

namespace paceline {
namespace {

using testing::FloatNear;
using testing::Pointwise;

constexpr double kDecay = 0.8;
constexpr uint32_t kDim = 3;
constexpr size_t kKeys = 40;

pb::TableSpec Averaged(pb::TableSpec spec, double decay = kDecay) {
  spec.set_average(decay);
  return spec;
}

Floats ReadAverage(const ShardedModel& model, const pb::TableSpec& spec, const Keys& keys = {},
                   std::optional<uint64_t> pinned = std::nullopt) {
  const TableKeys table = {&spec, keys, /*averaged=*/true};
  const ReadPlan plan({&table, 1}, model.digests().size());
  std::vector<Payload> answers(plan.queries().size());
  for (size_t i = 0; i < answers.size(); ++i)
    answers[i] = model.shard(i).Read(plan.queries()[i], pinned);
  const Bytes values = plan.Assemble(answers).front();
  return {values.As<float>().begin(), values.As<float>().end()};
}

// Rows, a tower of several pages and one that leaves shards empty, beside averages kept by hand.
class AverageTest : public testing::Test {
 protected:
  Keys KeysOf(const pb::TableSpec& spec) const { return KeysBelow(spec.dim() == 0 ? 0 : kKeys); }

  Floats All(const ShardedModel& model, bool averaged,
             std::optional<uint64_t> pinned = std::nullopt) const {
    Floats all;
    for (const pb::TableSpec& spec : specs_) {
      const Floats some = averaged ? ReadAverage(model, spec, KeysOf(spec), pinned)
                                   : model.Read(spec, KeysOf(spec), pinned);
      all.insert(all.end(), some.begin(), some.end());
    }
    return all;
  }

  // Each table sits out some rounds, and rounds have any length.
  void Train(int rounds, const std::vector<ShardedModel*>& others = {}) {
    for (int round = 0; round < rounds; ++round) {
      for (const pb::TableSpec& spec : specs_) {
        if (random_() % 3 == 0) continue;
        const Keys keys = RandomKeys(spec.dim() == 0 ? 0 : 5, kKeys, random_);
        const Floats values = RandomFloats(spec.size() + keys.size() * kDim, random_);
        model_.Push({{&spec, keys, values}});
        for (ShardedModel* other : others) other->Push({{&spec, keys, values}});
      }
      const double share = std::array{0.01, 0.25, 1.0, 2.5}[random_() % 4];
      model_.Commit({.share = share});
      for (ShardedModel* other : others) other->Commit({.share = share});
      const Floats weights = All(model_, /*averaged=*/false);
      for (size_t i = 0; i < weights.size(); ++i)
        by_hand_[i] = std::lerp(weights[i], by_hand_[i], std::pow(kDecay, share));
    }
  }

  void ExpectAsByHand() const {
    const Floats averages = All(model_, /*averaged=*/true);
    float worst = 0;
    for (size_t i = 0; i < averages.size(); ++i)
      worst = std::max(worst, std::abs(averages[i] - by_hand_[i]));
    EXPECT_LT(worst, 1e-5);
  }

  std::mt19937_64 random_{1};
  const std::vector<pb::TableSpec> specs_ = {
      Averaged(Trained(SparseSpec("rows", kDim), pb::Optimizer::ADAM)),
      Averaged(Trained(DenseSpec("tower", 3 * kPartFloats + 100), pb::Optimizer::ADAGRAD)),
      Averaged(DenseSpec("bias", 1))};
  ShardedModel model_{3, specs_};
  Floats by_hand_ = All(model_, /*averaged=*/false);
};

TEST_F(AverageTest, EqualsOneKeptByHand) {
  ExpectAsByHand();
  Train(25);
  ExpectAsByHand();
  EXPECT_FALSE(All(model_, /*averaged=*/true) == All(model_, /*averaged=*/false));
}

TEST_F(AverageTest, LeavesTheWeightsAsTheyWouldBe) {
  std::vector<pb::TableSpec> plain = specs_;
  for (pb::TableSpec& spec : plain) spec.clear_average();
  ShardedModel without(3, plain);
  Train(6, {&without});
  EXPECT_TRUE(All(model_, /*averaged=*/false) == All(without, /*averaged=*/false));
}

TEST_F(AverageTest, KeepsItsBitsThroughImagesRestoresAndThreads) {
  Train(8);
  model_.Commit();
  ShardedModel rebuilt(3, specs_);
  rebuilt.Load(model_.Freeze());
  ShardedModel resharded(2, specs_, RunOnThreads);
  resharded.Restore(model_.Freeze());
  for (const int rounds : {0, 6}) {
    Train(rounds, {&rebuilt, &resharded});
    EXPECT_EQ(rebuilt.digests(), model_.digests());
    EXPECT_TRUE(All(rebuilt, /*averaged=*/true) == All(model_, /*averaged=*/true));
    EXPECT_TRUE(All(resharded, /*averaged=*/true) == All(model_, /*averaged=*/true));
  }
}

TEST_F(AverageTest, APinKeepsItEvenIfOnlyTimePasses) {
  Train(6);
  const Floats then = All(model_, /*averaged=*/true);
  for (Shard& shard : model_.shards()) shard.Pin(1);
  model_.Commit();
  EXPECT_FALSE(All(model_, /*averaged=*/true) == then);
  EXPECT_TRUE(All(model_, /*averaged=*/true, 1) == then);
  Train(4);
  EXPECT_TRUE(All(model_, /*averaged=*/true, 1) == then);
}

TEST_F(AverageTest, StartsAtStartingValuesAndFollowsLaterAssignments) {
  const auto assign = [&] {
    for (const pb::TableSpec& spec : specs_) {
      const Keys keys = KeysOf(spec);
      const Floats values = RandomFloats(spec.size() + keys.size() * kDim, random_);
      const TableRows rows = {&spec, keys, values};
      model_.Upload(SplitUpload({&rows, 1}, 3));
    }
  };
  assign();
  assign();
  by_hand_ = All(model_, /*averaged=*/false);
  ExpectAsByHand();
  Train(5);
  assign();
  ExpectAsByHand();
  Train(3);
  ExpectAsByHand();
}

TEST(Average, IsForgottenWithItsRowAndIgnoresKeysThatAreHeldBack) {
  pb::TableSpec spec = Averaged(SparseSpec("rows", 1), 0.5);
  spec.set_min_count(2);
  ShardedModel model(1, {spec});
  const Keys key = {7};
  int64_t clock = 0;
  const auto average_after = [&](const Floats& push) {
    if (!push.empty()) model.Push({{&spec, key, push}});
    model.Commit({.share = 1, .clock = ++clock});
    return ReadAverage(model, spec, key).front();
  };
  EXPECT_EQ(average_after({8}), 0);
  EXPECT_FLOAT_EQ(average_after({8}), 4);
  spec.set_expire_after(2);
  model.Alter(spec);
  EXPECT_FLOAT_EQ(average_after({}), 6);
  EXPECT_FLOAT_EQ(average_after({}), 7);
  EXPECT_EQ(average_after({}), 0);
  EXPECT_EQ(average_after({2}), 0);
  EXPECT_FLOAT_EQ(average_after({2}), 1);
}

TEST(Average, IsRightAfterTinyRoundsAndLongSilences) {
  const pb::TableSpec spec = Averaged(DenseSpec("tower", 1), 0.9999);
  const pb::TableSpec rows = Averaged(SparseSpec("rows", 1), 0.9999);
  ShardedModel model(1, {spec, rows});
  const Keys key = {7};
  constexpr int kRounds = 6400;
  for (int round = 0; round < kRounds; ++round) {
    const Floats push = {round == 0 ? 1.0F : 0.0F};
    model.Push({{&spec, {}, push}, {&rows, key, push}});
    model.Commit({.share = 1.0 / 64});
  }
  const Floats expected = {static_cast<float>(1 - std::pow(0.9999, kRounds / 64))};
  EXPECT_THAT(ReadAverage(model, spec), Pointwise(FloatNear(2e-4F), expected));
  EXPECT_THAT(ReadAverage(model, rows, key), Pointwise(FloatNear(2e-4F), expected));
  model.Commit({.share = 1 << 30});
  EXPECT_EQ(ReadAverage(model, spec), Floats{1});
  EXPECT_EQ(ReadAverage(model, rows, key), Floats{1});
}

TEST(Average, NeedsADecayBelowOne) {
  for (const double decay : {-0.1, 1.0, std::nan("")}) {
    EXPECT_THAT([&] { CheckSpec(Averaged(SparseSpec("rows", 1), decay)); }, Refuses("average"));
  }
}

}  // namespace
}  // namespace paceline

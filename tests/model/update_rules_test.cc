// What holds for every optimizer, in whole clocks and in parts of one.
#include <cmath>
#include <limits>

#include "core/model/optimizer.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::FloatEq;
using testing::HasSubstr;

constexpr float kMax = std::numeric_limits<float>::max();

pb::TableSpec With(pb::TableSpec spec, const pb::Optimizer& optimizer) {
  *spec.mutable_optimizer() = optimizer;
  return spec;
}

std::vector<pb::Optimizer> Variants() {
  return {MakeOptimizer("SGD", {{"momentum", 0.9}}),
          MakeOptimizer("SGD", {{"momentum", 0.9}, {"dampening", 0.3}}),
          MakeOptimizer("SGD", {{"momentum", 0.8}, {"nesterov", 1}, {"weight_decay", 0.01}}),
          MakeOptimizer("Adam", {}),
          MakeOptimizer("Adam", {{"amsgrad", 1}}),
          MakeOptimizer("AdamW", {{"weight_decay", 2}}),
          MakeOptimizer("RMSprop", {}),
          MakeOptimizer("RMSprop", {{"momentum", 0.9}}),
          MakeOptimizer("RMSprop", {{"centered", 1}}),
          MakeOptimizer("RMSprop", {{"centered", 1}, {"momentum", 0.5}})};
}

std::vector<pb::Optimizer> WithEveryState() {
  std::vector<pb::Optimizer> all = Variants();
  for (const char* name : {"SGD", "Adagrad", "RowWiseAdagrad", "FTRL"}) {
    all.push_back(MakeOptimizer(name, {}));
  }
  all.push_back(MakeOptimizer("Adagrad", {{"lr_decay", 0.1}}));
  return all;
}

// The mean distance that weights move in 300 clocks of ten parts, committed in `rounds` rounds a
// clock. A part reaches a row with probability `density`, with a gradient of 1 plus noise.
double Travel(const pb::TableSpec& spec, int rounds, double density, double noise) {
  constexpr int kParts = 10;
  std::mt19937_64 random(1);
  std::normal_distribution<float> gradient(1, static_cast<float>(noise));
  ShardedModel model(1, {spec});
  const Keys all = KeysBelow(60);
  for (int part = 1; part <= 300 * kParts; ++part) {
    Keys keys;
    std::ranges::copy_if(all, std::back_inserter(keys),
                         [&](uint64_t) { return std::bernoulli_distribution(density)(random); });
    Floats values(keys.size());
    for (float& value : values) value = gradient(random);
    model.Push({{&spec, keys, values}});
    if (part % (kParts / rounds) == 0) model.Commit({.share = 1.0 / rounds});
  }
  const Floats end = model.Read(spec, all);
  return std::reduce(end.begin(), end.end(), 0.0);
}

TEST(UpdateRules, MoveAsFarInShortRoundsAsInLockstep) {
  std::vector<pb::Optimizer> all = Variants();
  all.push_back(MakeOptimizer("Adam", {{"raw", 0.2}}));
  for (const pb::Optimizer& optimizer : all) {
    const auto spec = With(SparseSpec("t", 1), optimizer);
    for (const auto& [density, noise] :
         {std::pair(1.0, 3.0), {1.0, 10.0}, {0.3, 3.0}, {0.1, 1.0}, {0.01, 1.0}}) {
      const double ratio = Travel(spec, 10, density, noise) / Travel(spec, 1, density, noise);
      EXPECT_NEAR(ratio, 1, 0.15) << Describe(optimizer) << " at " << density << ", " << noise;
    }
  }
}

// One of eight workers pushes to the table, so in short rounds most rounds pass it by.
TEST(UpdateRules, ATableThatFewWorkersPushMovesAsInLockstep) {
  for (const pb::Optimizer& optimizer : Variants()) {
    const auto rare = With(DenseSpec("rare", 1), optimizer);
    const auto travel = [&](int rounds) {
      ShardedModel model(1, {rare, DenseSpec("other", 1)});
      for (int round = 1; round <= 200 * rounds; ++round) {
        const bool pushed = round % rounds == 0;
        if (pushed) model.Push({{&rare, {}, Floats{round / rounds % 3 == 0 ? -1.0F : 2.0F}}});
        model.Commit({.tables = {{TableIdOf(pushed ? "rare" : "other"), {optimizer.lr()}}},
                      .share = 1.0 / rounds,
                      .progress = static_cast<double>(round) / rounds});
        if (round == 100 * rounds + 1) model.Load(model.Freeze());
      }
      return model.Read(rare).front();
    };
    EXPECT_NEAR(travel(8) / travel(1), 1, 0.05) << Describe(optimizer);
  }
}

// The loss is w^2 / 2, and a tenth of each clock's gradients come from the clock before.
TEST(UpdateRules, MomentumSettlesThoughSomeGradientsAreLate) {
  for (const pb::TableSpec& shape : {DenseSpec("t", 1), SparseSpec("t", 1)}) {
    for (const auto& [lr, momentum] : {std::pair(1.9, 0.9), {0.3, 0.99}}) {
      auto spec = With(shape, MakeOptimizer("SGD", {{"lr", lr}, {"momentum", momentum}}));
      spec.mutable_optimizer()->set_age_aware(true);
      const Keys keys = KeysBelow(spec.dim());
      const auto last_swing = [&](bool leads) {
        ShardedModel model(1, {spec});
        float late = 1;
        float swing = 0;
        for (int clock = 1; clock <= 2000; ++clock) {
          const float w = std::clamp(model.Read(spec, keys).front() + 1, -1e3F, 1e3F);
          if (clock > 1900) swing = std::max(swing, std::abs(w));
          model.Push({{&spec, keys, Floats{0.9F * w + 0.1F * std::exchange(late, w)}}});
          model.Commit({.share = 1, .age = 0.1, .progress = 1.0 * clock, .leads_buffers = leads});
        }
        return swing;
      };
      EXPECT_LT(last_swing(true), 1e-3);
      EXPECT_GT(last_swing(false), 100);  // As stored rounds must replay.
    }
  }
}

TEST(UpdateRules, ALeadChangesNeitherAGradientsFirstMoveNorItsWholeWay) {
  for (const pb::Optimizer& optimizer : Variants()) {
    if (optimizer.momentum() == 0) continue;
    auto spec = With(DenseSpec("t", 1), optimizer);
    spec.mutable_optimizer()->set_age_aware(true);
    spec.mutable_optimizer()->clear_weight_decay();
    const auto way = [&](bool leads) {
      ShardedModel model(1, {spec});
      Floats weights;
      for (int clock = -2000; clock < 300; ++clock) {
        model.Push({{&spec, {}, Floats{clock == 0 ? -1.0F : 0.0F}}});
        model.Commit({.share = 1, .age = 1, .progress = clock + 2001.0, .leads_buffers = leads});
        if (clock >= 0) weights.push_back(model.Read(spec).front());
      }
      return weights;
    };
    const Floats led = way(true);
    const Floats plain = way(false);
    EXPECT_NEAR(led[0] / plain[0], 1, 1e-5) << Describe(optimizer);
    EXPECT_LT(led[2] / plain[2], 0.9) << Describe(optimizer);
    EXPECT_NEAR(led.back() / plain.back(), 1, 1e-3) << Describe(optimizer);
  }
}

TEST(UpdateRules, CountOnlyTheRoundsThatPushToTheTableOnAnyShard) {
  const auto adam = With(SparseSpec("t", 1), MakeOptimizer("SparseAdam", {{"lr", 1}}));
  const auto train = [&](uint32_t shards, int idle_rounds) {
    ShardedModel model(shards, {adam, DenseSpec("other", 1)});
    double progress = 0;
    for (uint64_t key = 0; key < 8; ++key) {
      for (int i = 0; i < idle_rounds; ++i) {
        model.Commit({.tables = {{TableIdOf("other"), {}}}, .share = 1, .progress = ++progress});
      }
      model.Push({{&adam, Keys{key}, Floats{1}}});
      model.Commit({.tables = {{TableIdOf("t"), {1}}}, .share = 1, .progress = ++progress});
    }
    return model.Read(adam, KeysBelow(8));
  };
  const Floats plain = train(1, 0);
  EXPECT_NEAR(plain[0], -1, 1e-5);
  EXPECT_NEAR(plain[1], -0.1 / 0.19 / std::sqrt(0.001 / 0.001999), 1e-5);
  EXPECT_EQ(train(5, 3), plain);
}

TEST(UpdateRules, MeanHoldsTheMeanOfItsPushesAndBlendsInShortRounds) {
  const auto spec = With(DenseSpec("t", 1), MakeOptimizer("Mean", {}));
  ShardedModel model(1, {spec});
  model.Push({{&spec, {}, Floats{3 * 10}}});
  model.Push({{&spec, {}, Floats{1 * 2}}});
  model.Commit({.tables = {{TableIdOf("t"), {.examples = 4}}}, .clock_examples = 9, .share = 1});
  EXPECT_THAT(model.Read(spec), ElementsAre(8));
  model.Push({{&spec, {}, Floats{2 * 4}}});
  model.Commit({.tables = {{TableIdOf("t"), {.examples = 2}}}, .share = 0.25, .age = 5});
  EXPECT_THAT(model.Read(spec), ElementsAre(7));
}

// Enough rows to fill vector lanes, and to leave some over.
TEST(UpdateRules, KeepTheirBitsAndSurviveAnImage) {
  std::vector<pb::TableSpec> specs;
  for (const pb::Optimizer& optimizer : WithEveryState()) {
    const std::string name = std::to_string(specs.size());
    specs.push_back(With(Trained(DenseSpec("dense " + name, 77), {}), optimizer));
    specs.push_back(With(Trained(SparseSpec("sparse " + name, 37), {}), optimizer));
  }
  for (const bool reload : {false, true}) {
    ShardedModel model(2, specs);
    for (int round = 1; round <= 9; ++round) {
      for (const pb::TableSpec& spec : specs) {
        const Keys keys = KeysBelow(spec.dim() == 0 ? 0 : 5 + 3 * (round % 3));
        model.Push({{&spec, keys, model.Read(spec, keys)}});
      }
      model.Commit({.share = 0.25, .clock = round, .progress = 0.375 * round});
      if (reload) model.Load(model.Freeze());
    }
    EXPECT_THAT(model.digests(), ElementsAre(1073170278744715013U, 15451302192957899255U));
  }
}

Floats StateOfOneRow(const ShardedModel& model) {
  const ShardImage image = model.Freeze().front();
  const Payload piece = image.piece(image.pieces - 1);
  const std::span<const float> values = DecodeSlice(piece).front().values;
  return {values.begin(), values.end()};
}

TEST(Overflow, APushThatCouldRuinAWeightIsRefusedOnEveryRoute) {
  for (const pb::Optimizer& optimizer : WithEveryState()) {
    const float huge = optimizer.kind() == pb::Optimizer::SGD ? -1e35F : -1e15F;
    const auto dense = With(DenseSpec("d", 5000), optimizer);
    const auto sparse = With(SparseSpec("s", 1), optimizer);
    ShardedModel model(3, {dense, sparse});
    Floats values(5000);
    values[4321] = huge;
    const auto owner = std::make_shared<int>();
    EXPECT_THAT(
        [&] {
          model.Push({{&dense, {}, values}});
        },
        Refuses("at index 4321 could overflow"));
    EXPECT_THAT([&] { model.Push({{&dense, {}, values, owner}}); }, Refuses("table 'd'"));
    EXPECT_THAT([&] { model.Push({{&sparse, KeysBelow(5000), values}}); }, Refuses("for key 4321"));
    EXPECT_THAT([&] { model.Push({{&sparse, Keys(5000, 7), values}}); }, Refuses("for key 7"));
  }
}

TEST(Overflow, TenMillionValuesAtTheLimitLeaveRoomInTheState) {
  for (const pb::Optimizer& optimizer : WithEveryState()) {
    const auto spec = With(SparseSpec("t", 1), optimizer);
    ShardedModel model(1, {spec});
    const Floats values(10'000, PushLimit(optimizer, optimizer.lr()));
    const Keys keys(values.size(), 1);
    for (int worker = 0; worker < 1000; ++worker) model.Push({{&spec, keys, values}});
    model.Commit();
    for (const float value : StateOfOneRow(model)) {
      EXPECT_LT(std::abs(value), kMax / 2) << Describe(optimizer);
    }
  }
}

TEST(Overflow, AClipTakesAnyFiniteValue) {
  const auto clipped = With(DenseSpec("c", 1), MakeOptimizer("Adagrad", {{"lr", 1}, {"clip", 2}}));
  ShardedModel model(1, {clipped});
  for (int i = 0; i < 2; ++i) model.Push({{&clipped, {}, Floats{kMax}}});
  model.Commit();
  EXPECT_THAT(model.Read(clipped), Each(FloatEq(-1)));
}

TEST(Overflow, APushThatCouldOverflowASumOrAMeanIsRefused) {
  for (const char* rule : {"Add", "Mean"}) {
    const auto spec = With(DenseSpec("t", 1), MakeOptimizer(rule, {}));
    ShardedModel model(1, {spec});
    EXPECT_THAT([&] { model.Push({{&spec, {}, Floats{2e38F}}}); }, Refuses("overflow the sum"));
    for (int i = 0; i < 2; ++i) model.Push({{&spec, {}, Floats{1e31F}}});
    model.Commit();
    EXPECT_THAT(model.Read(spec), Each(2e31F));
  }
}

TEST(Overflow, TheRateCountsToo) {
  const auto sgd = With(DenseSpec("t", 1), MakeOptimizer("SGD", {{"lr", 1}}));
  ShardedModel model(1, {sgd});
  model.Push({{&sgd, {}, Floats{1e30F}}});
  EXPECT_THAT([&] { model.Push({{&sgd, {}, Floats{1e30F}, nullptr, 1e9}}); }, Refuses("overflow"));
  EXPECT_THAT(
      [&] {
        model.Push({{&sgd, {}, Floats{1}, nullptr, 1e300}});
      },
      Refuses("learning rate"));
}

TEST(Overflow, NothingThatAnOldLogHoldsMakesStateInfinite) {
  const Floats extremes = {kMax, -kMax, 0, 1e-45F, 1e-30F, 1, 1e20F};
  const auto unguarded = TakingAnyFiniteValue(SparseSpec("t", 37));
  for (const pb::Optimizer& optimizer : WithEveryState()) {
    std::mt19937_64 random(1);
    ShardedModel model(1, {With(unguarded, optimizer)});
    for (int round = 0; round < 60; ++round) {
      Floats values(unguarded.dim());
      for (float& value : values) value = extremes[random() % extremes.size()];
      model.Push({{&unguarded, Keys{1}, values}});
      const TableScale asked = {round < 30 ? 0.1 : 1e300, round % 3 * 0.499999999};
      model.Commit({.tables = {{TableIdOf("t"), asked}}, .share = round % 2 == 0 ? 1e-4 : 3});
      for (const float value : StateOfOneRow(model)) {
        ASSERT_TRUE(std::isfinite(value)) << Describe(optimizer);
      }
    }
  }
}

TEST(OptimizerOptions, AreCheckedByName) {
  EXPECT_THAT([] { MakeOptimizer("Lion", {}); }, Refuses("there are Add, Mean, SGD"));
  EXPECT_THAT([] { MakeOptimizer("SGD", {{"eps", 1}}); }, Refuses("SGD has no option 'eps'"));
  const auto fault = [](const pb::TableSpec& shape, const char* name,
                        const std::map<std::string, double>& options) {
    return OptimizerFault(With(shape, MakeOptimizer(name, options)));
  };
  EXPECT_THAT(fault(DenseSpec("t", 1), "SGD", {{"nesterov", 1}}), HasSubstr("needs a momentum"));
  EXPECT_THAT(fault(DenseSpec("t", 1), "RMSprop", {{"momentum", 1}}), HasSubstr("below 1"));
  EXPECT_THAT(fault(DenseSpec("t", 1), "SparseAdam", {}), HasSubstr("needs a sparse table"));
  EXPECT_THAT(fault(SparseSpec("t", 1), "Mean", {}), HasSubstr("needs a dense table"));
  EXPECT_EQ(Describe(MakeOptimizer("SGD", {{"momentum", 0.9}, {"nesterov", 1}})),
            "SGD(lr=0.01, momentum=0.9, nesterov=True, age_aware=False)");
}

TEST(OptimizerOptions, AStepSetsOnlyAMomentumThatHasABuffer) {
  const auto check = [](const pb::Optimizer& optimizer, double momentum) {
    CheckTuning(With(DenseSpec("t", 1), optimizer), 1, momentum);
  };
  check(MakeOptimizer("Adam", {{"beta1", 0}}), 0.5);
  check(MakeOptimizer("SGD", {}), 0);
  EXPECT_THAT([&] { check(MakeOptimizer("SGD", {}), 0.5); }, Refuses("has none"));
  EXPECT_THAT([&] { check(MakeOptimizer("Adam", {}), 1); }, Refuses("below 1"));
}

TEST(Assign, WeightsAloneLeaveARowsStateAsItIs) {
  const auto spec = With(SparseSpec("t", 1), MakeOptimizer("Adagrad", {}));
  ShardedModel model(1, {spec});
  model.Push({{&spec, Keys{1}, Floats{3}}});
  model.Commit();
  model.Upload(SplitUpload(std::vector<TableRows>{{&spec, Keys{1}, Floats{7}}}, 1));
  EXPECT_THAT(StateOfOneRow(model), ElementsAre(7, 9));
}

}  // namespace
}  // namespace paceline

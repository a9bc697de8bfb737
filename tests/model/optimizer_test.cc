#include <cmath>
#include <limits>

#include "core/model/age_damping.h"
#include "core/model/portable_math.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

using Kind = pb::Optimizer::Kind;
using Doubles = std::vector<double>;
using testing::Each;
using testing::FloatNear;
using testing::Pointwise;

// One row under the textbook formulas, in double precision.
class ReferenceRow {
 public:
  ReferenceRow(const pb::TableSpec& spec, std::span<const float> start)
      : spec_(spec),
        w_(start.begin(), start.end()),
        squares_(w_.size(), spec.optimizer().initial_accumulator_value()),
        m_(w_.size()),
        v_(w_.size()) {}

  void Step(Doubles g, int step, double examples) {
    const pb::Optimizer& o = spec_.optimizer();
    double mean_square = 0;
    for (size_t i = 0; i < g.size(); ++i) {
      if (spec_.reduce_mean()) g[i] /= examples;
      if (o.clip() > 0) g[i] = std::clamp(g[i], -o.clip(), o.clip());
      g[i] += o.weight_decay() * w_[i];
      mean_square += g[i] * g[i] / static_cast<double>(g.size());
    }
    for (size_t i = 0; i < g.size(); ++i) w_[i] = Next(i, g[i], mean_square, step);
  }

  Floats weights() const { return {w_.begin(), w_.end()}; }

 private:
  double Next(size_t i, double g, double mean_square, int step) {
    const pb::Optimizer& o = spec_.optimizer();
    switch (o.kind()) {
      case pb::Optimizer::SGD:
        return w_[i] - o.lr() * g;
      case pb::Optimizer::ADAGRAD:
      case pb::Optimizer::ROW_WISE_ADAGRAD:
        squares_[i] += o.kind() == pb::Optimizer::ADAGRAD ? g * g : mean_square;
        return w_[i] - o.lr() * g / (std::sqrt(squares_[i]) + o.eps());
      case pb::Optimizer::ADAM: {
        m_[i] = o.beta1() * m_[i] + (1 - o.beta1()) * g;
        v_[i] = o.beta2() * v_[i] + (1 - o.beta2()) * g * g;
        const double m_hat = m_[i] / (1 - std::pow(o.beta1(), step));
        const double root = std::sqrt(1 - std::pow(o.beta2(), step));
        const double eps = spec_.dim() == 0 ? o.eps() : o.eps() / root;
        return w_[i] - o.lr() * m_hat / (std::sqrt(v_[i]) / root + eps);
      }
      default: {  // FTRL, with z in m_ and n in v_.
        m_[i] += g - (std::sqrt(v_[i] + g * g) - std::sqrt(v_[i])) / o.lr() * w_[i];
        v_[i] += g * g;
        if (std::abs(m_[i]) <= o.l1()) return 0;
        return -(m_[i] - std::copysign(o.l1(), m_[i])) /
               ((o.beta() + std::sqrt(v_[i])) / o.lr() + o.l2());
      }
    }
  }

  pb::TableSpec spec_;
  Doubles w_, squares_, m_, v_;
};

// A dense table counts as rows of one float, all of them pushed every time.
void ExpectLikeReference(const pb::TableSpec& spec) {
  SCOPED_TRACE(Describe(spec));
  std::mt19937_64 random(spec.dim());
  const bool sparse = spec.dim() != 0;
  const size_t dim = sparse ? spec.dim() : 1;
  const Keys all = KeysBelow(sparse ? 12 : spec.size());
  ShardedModel model(5, {spec});
  const Floats start = model.Read(spec, sparse ? all : Keys{});
  std::vector<ReferenceRow> reference;
  for (const uint64_t key : all) reference.emplace_back(spec, std::span(&start[key * dim], dim));

  for (int step = 1; step <= 40; ++step) {
    std::map<uint64_t, Doubles> sums;
    for (int worker = 0; worker < 2; ++worker) {
      const Keys keys = sparse ? RandomKeys(3, all.size(), random) : all;
      const Floats values = RandomFloats(keys.size() * dim, random);
      for (size_t i = 0; i < values.size(); ++i) {
        sums.try_emplace(keys[i / dim], dim).first->second[i % dim] += values[i];
      }
      model.Push({{&spec, sparse ? keys : Keys{}, values}});
    }
    model.Commit({.clock_examples = 3, .share = 1});
    for (const auto& [key, sum] : sums) reference[key].Step(sum, step, 3);
  }
  const Floats weights = model.Read(spec, sparse ? all : Keys{});
  for (const uint64_t key : all) {
    EXPECT_THAT(Floats(&weights[key * dim], &weights[key * dim] + dim),
                Pointwise(FloatNear(2e-5), reference[key].weights()));
  }
}

class EveryOptimizer : public testing::TestWithParam<Kind> {};

INSTANTIATE_TEST_SUITE_P(, EveryOptimizer,
                         testing::Values(pb::Optimizer::SGD, pb::Optimizer::ADAGRAD,
                                         pb::Optimizer::ROW_WISE_ADAGRAD, pb::Optimizer::ADAM,
                                         pb::Optimizer::FTRL),
                         [](const auto& test) { return pb::Optimizer::Kind_Name(test.param); });

TEST_P(EveryOptimizer, MatchesItsReference) {
  for (const auto& shape :
       {SparseSpec("t", 1), SparseSpec("t", 16), SparseSpec("t", 43), DenseSpec("t", 101)}) {
    pb::TableSpec spec = Trained(shape, GetParam());
    ExpectLikeReference(spec);
    spec.set_reduce_mean(true);
    spec.mutable_optimizer()->set_clip(0.5);
    spec.mutable_optimizer()->set_weight_decay(0.1);
    ExpectLikeReference(spec);
  }
}

void ExpectFiniteAfterExtremes(const pb::TableSpec& spec) {
  constexpr float kMax = std::numeric_limits<float>::max();
  const Floats extremes = {kMax, -kMax, 0, 1e-45F, 1e-30F, 1, 1e20F};
  const Keys keys = spec.dim() == 0 ? Keys{} : Keys{1};
  const pb::TableSpec unguarded = TakingAnyFiniteValue(spec);
  std::mt19937_64 random(1);
  ShardedModel model(1, {spec});
  for (int round = 0; round < 30; ++round) {
    for (int push = 0; push <= round % 3; ++push) {
      Floats values(spec.dim() + spec.size());
      for (float& value : values) value = extremes[random() % extremes.size()];
      model.Push({{&unguarded, keys, values}});
    }
    model.Commit({.share = round % 2 == 0 ? 1e-4 : 1});
    const ShardImage image = model.Freeze().front();
    for (size_t i = 1; i < image.pieces; ++i) {
      ASSERT_NO_THROW(CheckSliceContents(image.piece(i), {})) << Describe(spec);
    }
  }
}

TEST_P(EveryOptimizer, KeepsWeightsAndStateFinite) {
  for (const auto& shape : {SparseSpec("t", 37), DenseSpec("t", 37)}) {
    ExpectFiniteAfterExtremes(shape);
    pb::TableSpec spec = Trained(shape, GetParam());
    ExpectFiniteAfterExtremes(spec);
    pb::Optimizer& optimizer = *spec.mutable_optimizer();
    optimizer.Clear();
    optimizer.set_kind(GetParam());
    ExpectFiniteAfterExtremes(spec);
    optimizer.set_lr(1e30);
    optimizer.set_weight_decay(1e30);
    ExpectFiniteAfterExtremes(spec);
  }
}

TEST_P(EveryOptimizer, LeavesZeroAloneWithoutGradientOrEps) {
  auto spec = SparseSpec("t", 3);
  spec.mutable_optimizer()->set_kind(GetParam());
  spec.mutable_optimizer()->set_lr(1);
  ShardedModel model(1, {spec});
  model.Push({{&spec, Keys{1}, Floats(3)}});
  model.Commit();
  EXPECT_THAT(model.Read(spec, {1}), Each(0));
}

float AfterOnePush(const pb::TableSpec& spec, const RoundScale& scale) {
  ShardedModel model(1, {spec});
  model.Push({{&spec, {}, Floats{2}}});
  model.Commit(scale);
  return model.Read(spec).front();
}

TEST(Optimizer, TakesTheRoundsRateAndDampsItForAge) {
  auto spec = DenseSpec("t", 1);
  const RoundScale scale = {.tables = {{TableIdOf("t"), {0.25}}}, .share = 0.5, .age = 8};
  EXPECT_EQ(AfterOnePush(spec, scale), 2);
  spec.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
  EXPECT_EQ(AfterOnePush(spec, scale), -0.5);
  spec.mutable_optimizer()->set_age_aware(true);
  EXPECT_FLOAT_EQ(AfterOnePush(spec, scale), -0.5 * AgeDamping(8, 0.5, 0.5));
}

TEST(AgeDamping, SparesFreshGradientsAndFadesAsTheTableIsTrained) {
  EXPECT_EQ(AgeDamping(0, 0.01, 0.01), 1);
  EXPECT_LT(AgeDamping(1, 1, 1), 0.25);
  EXPECT_LT(AgeDamping(1, 0.1, 1), AgeDamping(1, 1, 1));
  EXPECT_GT(AgeDamping(2, 1, 10'000), 0.99);
  EXPECT_NEAR(AgeDamping(11, 1, 1e9), 0.5, 1e-6);
}

// How far a weight ends from the bottom of a steep bowl, if each gradient is `delay` clocks old.
float MissAfterAdam(bool age_aware, size_t delay) {
  constexpr float kSteepness = 250;  // With this rate and eps, plain Adam is stable only if fresh.
  auto spec = Trained(DenseSpec("t", 1), pb::Optimizer::ADAM);
  spec.clear_init();
  spec.mutable_optimizer()->set_age_aware(age_aware);
  spec.mutable_optimizer()->set_eps(1000);
  ShardedModel model(1, {spec});
  Floats weights(delay + 1, 0);
  for (int clock = 1; clock <= 1000; ++clock) {
    model.Push({{&spec, {}, Floats{kSteepness * (weights[weights.size() - 1 - delay] - 1e-3F)}}});
    model.Commit({.tables = {{TableIdOf("t"), {10}}},
                  .share = 1,
                  .age = static_cast<double>(delay),
                  .progress = static_cast<double>(clock)});
    weights.push_back(model.Read(spec).front());
  }
  return std::abs(weights.back() - 1e-3F);
}

TEST(Optimizer, AgeAwareAdamSettlesWhereOldGradientsMakePlainAdamSwing) {
  EXPECT_LT(MissAfterAdam(false, 0), 1e-6);
  EXPECT_GT(MissAfterAdam(false, 1), 1e-2);
  EXPECT_LT(MissAfterAdam(true, 1), 1e-6);
}

// The weight after a clock with a gradient of 1, and then three with -2, in rounds of `waves`. Each
// wave has read a preview of those before it.
float AfterWaves(const pb::TableSpec& spec, int waves) {
  ShardedModel model(1, {spec});
  constexpr int kClocks = 150;  // Until Adam's bias correction has faded.
  for (int clock = 1; clock <= kClocks; ++clock) {
    model.Push({{&spec, {}, Floats{clock == kClocks ? 1.0F : 0.0F}}});
    model.Commit({.share = 1});
  }
  for (int done = waves; done <= 3; done += waves) {
    for (int wave = 0; wave < waves; ++wave) model.Push({{&spec, {}, Floats{-2}}});
    model.Commit({.share = 1.0 * waves, .foresight = (waves - 1) / 2.0});
  }
  return model.Read(spec).front();
}

TEST(Optimizer, ALongRoundEndsWhereItsWavesPreviewsDid) {
  for (const Kind kind : {pb::Optimizer::ADAM, pb::Optimizer::SGD, pb::Optimizer::RMSPROP}) {
    auto spec = DenseSpec("t", 1);
    pb::Optimizer& options = *spec.mutable_optimizer();
    options.set_kind(kind);
    options.set_lr(1);
    kind == pb::Optimizer::ADAM ? options.set_beta1(0.9) : options.set_momentum(0.9);
    // A sum does not tell its parts' squares, so here they must not matter.
    if (kind != pb::Optimizer::SGD) options.set_eps(1e6);
    EXPECT_NEAR(AfterWaves(spec, 3) / AfterWaves(spec, 1), 1, 1e-4) << Describe(spec);
  }
}

TEST(AgeDamping, IsHarderOnYoungRowsUnlessTheyAreNearlyFresh) {
  EXPECT_EQ(YoungRowsDamping(0, 1), 1);
  EXPECT_GT(YoungRowsDamping(0.25, 1), 0.6);
  EXPECT_LT(YoungRowsDamping(1, 1), 0.1);
  EXPECT_GT(YoungRowsDamping(1, 1000), 0.99);
}

TEST(Optimizer, FtrlDoesNotJumpWhenTheRateChanges) {
  const auto spec = Trained(DenseSpec("t", 1), pb::Optimizer::FTRL);
  ShardedModel model(1, {spec});
  model.Push({{&spec, {}, Floats{5}}});
  model.Commit();
  const Floats before = model.Read(spec);
  model.Push({{&spec, {}, Floats{0}}});
  model.Commit({.tables = {{TableIdOf("t"), {0.001}}}, .share = 1, .age = 30});
  EXPECT_EQ(model.Read(spec), before);
}

// The mean distance that weights move in 200 clocks, each of which is committed in `rounds` parts.
// Each part reaches a row with probability `density`, and brings it a gradient of 1 plus noise.
double MeanTravel(const pb::TableSpec& spec, int rounds, double density, double noise) {
  constexpr int kParts = 10;
  std::mt19937_64 random(1);
  std::normal_distribution<float> gradient(1, static_cast<float>(noise));
  ShardedModel model(1, {spec});
  const Keys all = KeysBelow(100);
  const Floats start = model.Read(spec, all);
  for (int part = 1; part <= 200 * kParts; ++part) {
    Keys keys;
    std::ranges::copy_if(all, std::back_inserter(keys),
                         [&](uint64_t) { return std::bernoulli_distribution(density)(random); });
    Floats values(keys.size());
    for (float& value : values) value = gradient(random);
    model.Push({{&spec, keys, values}});
    if (part % (kParts / rounds) == 0) model.Commit({.share = 1.0 / rounds});
  }
  const Floats end = model.Read(spec, all);
  return std::transform_reduce(start.begin(), start.end(), end.begin(), 0.0, std::plus(),
                               std::minus()) /
         static_cast<double>(all.size());
}

TEST(Optimizer, AdamMovesAsFarInShortRoundsAsInLockstep) {
  const auto spec = Trained(SparseSpec("t", 1), pb::Optimizer::ADAM);
  for (const auto& [density, noise] :
       {std::pair(1.0, 1e-6), {1.0, 10.0}, {0.3, 3.0}, {0.1, 1.0}, {0.01, 1e-6}}) {
    const double ratio = MeanTravel(spec, 10, density, noise) / MeanTravel(spec, 1, density, noise);
    RecordProperty(testing::PrintToString(std::pair(density, noise)), std::to_string(ratio));
    EXPECT_NEAR(ratio, 1, 0.1) << "density " << density << ", noise " << noise;
  }
}

TEST(Optimizer, WeightDecayGoesByClocksNotByRounds) {
  auto spec = Trained(SparseSpec("t", 1), pb::Optimizer::SGD);
  spec.mutable_optimizer()->set_weight_decay(0.1);
  for (const double density : {1.0, 0.01}) {
    EXPECT_NEAR(MeanTravel(spec, 10, density, 1) / MeanTravel(spec, 1, density, 1), 1, 0.02);
  }
}

TEST(PortableMath, AgreesWithTheLibrary) {
  for (int power = -300; power < 100; ++power) {
    const double x = std::pow(1.07, power);
    EXPECT_NEAR(PortableLog(x), std::log(x), 1e-14);
    EXPECT_NEAR(PortableDecay(x) / -std::expm1(-x), 1, 1e-14);
  }
  EXPECT_NEAR(PortableLog(1 - 1e-9) / std::log(1 - 1e-9), 1, 1e-14);
}

}  // namespace
}  // namespace paceline

#include "apps/train/click_model.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <type_traits>

#include "core/base/hash.h"

namespace paceline {
namespace {

using Factors = Eigen::Vector<float, kFactors>;
using Inputs = Eigen::Vector<float, kTowerInputs>;
using Units = Eigen::Vector<float, kTowerUnits>;
using Layer = Eigen::Matrix<float, kTowerUnits, kTowerInputs>;

template <typename Float, typename Matrix>
using View = Eigen::Map<std::conditional_t<std::is_const_v<Float>, const Matrix, Matrix>>;

// Names the parts of the weights, or of their gradient.
template <typename Float>
struct Row {
  Row(std::span<Float> rows, size_t slot)
      : weight(rows[slot * kRowWidth]), factors(&rows[slot * kRowWidth + 1]) {}

  Float& weight;
  View<Float, Factors> factors;
};

template <typename Float>
struct Tower {
  explicit Tower(std::span<Float> floats)
      : layer(floats.data()),
        unit_bias(layer.data() + layer.size()),
        output(unit_bias.data() + unit_bias.size()),
        bias(floats.back()) {}

  View<Float, Layer> layer;
  View<Float, Units> unit_bias;
  View<Float, Units> output;
  Float& bias;
};

struct Activations {
  Inputs inputs;  // The sum of the factors, then the sum of their pairwise products.
  Units units;
  float logit = 0;
};

// The pairs grow as the square of the features, so a wide example's factors are scaled down. That
// lets one rate suit narrow and wide data.
float FactorScale(std::span<const Batch::Entry> entries) {
  constexpr float kWidestUnscaled = 16;
  float width = 0;
  for (const Batch::Entry& entry : entries) width += std::abs(entry.value);
  return kWidestUnscaled / std::max(width, kWidestUnscaled);
}

Activations Forward(std::span<const Batch::Entry> entries, const ClickWeights& weights) {
  const float scale = FactorScale(entries);
  float linear = 0;
  Factors pooled = Factors::Zero();
  Factors products = Factors::Zero();
  for (const auto [slot, value] : entries) {
    const Row row(weights.rows, slot);
    const Factors factors = scale * value * row.factors;
    linear += value * row.weight;
    products += factors.cwiseProduct(pooled);
    pooled += factors;
  }
  const Tower tower(weights.tower);
  Activations result;
  result.inputs << pooled, products;
  result.units = (tower.layer.lazyProduct(result.inputs) + tower.unit_bias).cwiseMax(0);
  result.logit = linear + products.sum() + tower.output.dot(result.units) + tower.bias;
  return result;
}

// `error` is the loss's derivative by the logit.
void Backward(std::span<const Batch::Entry> entries, const ClickWeights& weights,
              const Activations& activations, float error, ClickGradient& sum) {
  const Tower tower(weights.tower);
  const Units by_unit = (activations.units.array() > 0).select(error * tower.output, 0);
  Tower<float> tower_sum(sum.tower);
  tower_sum.layer += by_unit.lazyProduct(activations.inputs.transpose());
  tower_sum.unit_bias += by_unit;
  tower_sum.output += error * activations.units;
  tower_sum.bias += error;

  const Inputs by_input = tower.layer.transpose().lazyProduct(by_unit);
  const Factors by_pooled = by_input.head<kFactors>();
  const Factors by_product = by_input.tail<kFactors>().array() + error;
  const Factors pooled = activations.inputs.head<kFactors>();
  const float scale = FactorScale(entries);
  for (const auto [slot, value] : entries) {
    const Factors others = pooled - scale * value * Row(weights.rows, slot).factors;
    Row<float> row_sum(sum.rows, slot);
    row_sum.weight += value * error;
    row_sum.factors += scale * value * (by_pooled + by_product.cwiseProduct(others));
  }
}

TableOptions AdagradTable(const LearningOptions& options) {
  // An accumulator that starts at 1 keeps a rare key's first gradient from taking a full step.
  return {.optimizer = Adagrad{.lr = options.lr, .initial_accumulator_value = 1},
          .age_aware = options.age_aware,
          .bf16 = options.bf16};
}

}  // namespace

void ClickGradient::Reset(const Batch& batch) {
  rows.assign(batch.keys().size() * kRowWidth, 0);
  tower.assign(kTowerSize, 0);
  loss = weight = 0;
}

float LogitOf(const Batch& batch, size_t example, const ClickWeights& weights) {
  return Forward(batch.entries(example), weights).logit;
}

void ScoreBatch(const Batch& batch, const ClickWeights& weights, Scorer& scorer) {
  for (size_t example = 0; example < batch.size(); ++example) {
    scorer.Add(LogitOf(batch, example, weights), batch.clicked(example), batch.weight(example));
  }
}

void AddGradient(const Batch& batch, size_t begin, size_t end, const ClickWeights& weights,
                 ClickGradient& sum) {
  for (size_t example = begin; example < end; ++example) {
    const Activations activations = Forward(batch.entries(example), weights);
    const bool clicked = batch.clicked(example);
    const float chance = 1 / (1 + std::exp(-activations.logit));
    const float weight = batch.weight(example);
    sum.weight += weight;
    sum.loss += weight * LogLoss(activations.logit, clicked);
    Backward(batch.entries(example), weights, activations, weight * (clicked ? chance - 1 : chance),
             sum);
  }
}

TableOptions RowTableOptions(const LearningOptions& options) {
  TableOptions table = AdagradTable(options);
  table.init = Normal{.std = 0.01, .seed = options.seed};
  return table;
}

TableOptions TowerTableOptions(const LearningOptions& options, std::span<const float> initial) {
  TableOptions table = AdagradTable(options);
  table.initial_values = initial;
  return table;
}

std::vector<float> InitialTower(const Batch& sample, uint64_t seed) {
  constexpr double kLimit = 0.17;
  std::vector<float> tower(kTowerSize);
  for (size_t i = 0; i < tower.size(); ++i) {
    tower[i] = static_cast<float>(kLimit * (2 * UnitInterval(Mix(Mix(seed + 1) + i)) - 1));
  }
  double clicks = 1;
  double others = 1;
  for (size_t i = 0; i < sample.size(); ++i)
    (sample.clicked(i) ? clicks : others) += sample.weight(i);
  Tower<float> parts(tower);
  parts.bias =
      static_cast<float>(std::log(clicks / others)) - parts.output.dot(parts.unit_bias.cwiseMax(0));
  return tower;
}

}  // namespace paceline

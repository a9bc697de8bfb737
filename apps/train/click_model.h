// A factorization machine with a small tower on top. Each key has a row: a linear weight, then its
// factors. An example's logit is the sum of its weights, of the products of all its pairs of
// factors, and of a one-layer network over the pooled factors and products.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "apps/train/batch.h"
#include "apps/train/scorer.h"
#include "paceline/tables.h"

namespace paceline {

inline constexpr uint32_t kFactors = 8;
inline constexpr uint32_t kRowWidth = 1 + kFactors;
inline constexpr uint32_t kTowerInputs = 2 * kFactors;
inline constexpr uint32_t kTowerUnits = 16;
// Each unit's input weights, each unit's bias, each unit's output weight, and the output's bias.
inline constexpr uint32_t kTowerSize = kTowerUnits * (kTowerInputs + 2) + 1;

struct ClickWeights {
  std::span<const float> rows;  // One for each of the batch's keys.
  std::span<const float> tower;
};

// Sums over examples, laid out like the weights.
struct ClickGradient {
  void Reset(const Batch& batch);

  std::vector<float> rows;
  std::vector<float> tower;
  double loss = 0;
  double weight = 0;
};

float LogitOf(const Batch& batch, size_t example, const ClickWeights& weights);
void ScoreBatch(const Batch& batch, const ClickWeights& weights, Scorer& scorer);

// Adds the weighted log loss of the examples [begin, end), and its gradient, to `sum`.
void AddGradient(const Batch& batch, size_t begin, size_t end, const ClickWeights& weights,
                 ClickGradient& sum);

struct LearningOptions {
  double lr = 0.07;
  bool age_aware = true;
  bool bf16 = false;
  uint64_t seed = 0;  // Of the initial weights.
};

TableOptions RowTableOptions(const LearningOptions& options);
TableOptions TowerTableOptions(const LearningOptions& options, std::span<const float> initial);

// Starts at the sample's click rate. Otherwise the first gradients are huge, and each one that is
// repeated from an old read swells Adagrad's accumulators for the rest of the pass.
std::vector<float> InitialTower(const Batch& sample, uint64_t seed);

}  // namespace paceline

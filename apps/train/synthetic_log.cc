#include "apps/train/synthetic_log.h"

#include <cmath>

#include "core/base/hash.h"

namespace paceline {
namespace {

constexpr uint64_t kFirstHeldOut = uint64_t{1} << 62;
constexpr uint64_t kHeldOutExamples = 100'000;

// Field f has 2^(kFewestKeysLog2 + f) - 1 keys: from 31 to about a million.
constexpr size_t kFewestKeysLog2 = 5;

// The teacher gives each key a weight and kRank factors, uniform within these limits. The weights
// and the pairs of factors then each move the logit by about 1.
constexpr size_t kRank = 4;
constexpr double kWeightLimit = 0.43;
constexpr double kFactorLimit = 0.37;
constexpr double kBaseLogit = -1.5;

// The `index`-th of five numbers from -1 to 1 that a key's 64 bits hold.
double TeacherDraw(uint64_t key, size_t index) {
  constexpr size_t kBits = 12;
  constexpr uint64_t kLargest = (1 << kBits) - 1;
  return static_cast<double>((key >> (index * kBits)) & kLargest) * (2.0 / kLargest) - 1;
}

double TeacherLogit(std::span<const Feature> features) {
  double logit = kBaseLogit;
  std::array<double, kRank> earlier_factors{};
  for (const Feature& feature : features) {
    logit += kWeightLimit * TeacherDraw(feature.key, kRank);
    for (size_t k = 0; k < kRank; ++k) {
      const double factor = kFactorLimit * TeacherDraw(feature.key, k);
      logit += factor * earlier_factors[k];
      earlier_factors[k] += factor;
    }
  }
  return logit;
}

// Rank r comes up in proportion to log(1 + 1 / r), which is close to 1 / r.
uint64_t ZipfRank(size_t field, double uniform) {
  return static_cast<uint64_t>(std::exp2(uniform * static_cast<double>(kFewestKeysLog2 + field)));
}

}  // namespace

SyntheticLog::Example SyntheticLog::At(uint64_t index) const {
  const uint64_t log_bits = Mix(seed_ + 1);
  const uint64_t example_bits = Mix(log_bits + index);
  Example example;
  for (size_t field = 0; field < kFields; ++field) {
    const uint64_t rank = ZipfRank(field, UnitInterval(Mix(example_bits + field)));
    example.features[field].key = Mix(~log_bits + rank * kFields + field);
  }
  example.teacher_logit = TeacherLogit(example.features);
  const double chance = 1 / (1 + std::exp(-example.teacher_logit));
  example.clicked = UnitInterval(Mix(example_bits + kFields)) < chance;
  return example;
}

Range SyntheticLog::held_out() const { return {kFirstHeldOut, kFirstHeldOut + kHeldOutExamples}; }

uint64_t SyntheticLog::digest() const { return Mix(Mix(seed_ + 1) + training_size_); }

void SyntheticLog::Load(Range examples, Batch& into) const {
  for (uint64_t index = examples.begin; index < examples.end; ++index) {
    const Example example = At(index);
    into.Add(example.clicked, example.features);
  }
}

}  // namespace paceline

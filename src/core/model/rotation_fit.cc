#include "core/model/rotation_fit.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "core/model/vectorize.h"

namespace paceline {
namespace {

constexpr size_t kSampleRows = 64;
constexpr int32_t kMostOctavesApart = 3;
constexpr int32_t kOctavesOfZero = 8;  // So that a few zeros, as from dropout, count for little.
constexpr size_t kFewestRowsToJudge = 8;
constexpr double kMostSquaresInMean = 0.9;

using Sample = std::span<const float* const>;

int32_t ExponentOf(float x) { return std::bit_cast<int32_t>(x) >> 23 & 255; }

// It compares the columns' mean exponents, which no row's own size affects.
bool HaveEvenColumns(Sample rows, uint32_t width) {
  std::vector<int32_t> sums(width);
  int32_t counted = 0;
  for (const float* row : rows) {
    int32_t largest = 0;
    for (size_t i = 0; i < width; ++i) largest = std::max(largest, ExponentOf(row[i]));
    for (size_t i = 0; i < width; ++i)
      sums[i] += std::max(ExponentOf(row[i]), largest - kOctavesOfZero);
    counted += largest > 0 ? 1 : 0;
  }
  const auto [least, most] = std::ranges::minmax(sums);
  // A sample of zeros says nothing of the other rows.
  return counted > 0 && most - least <= kMostOctavesApart * counted;
}

// As gates do, which all start at 1.
bool AreMostlyTheirMean(Sample rows, uint32_t width) {
  std::vector<double> sums(width);
  std::vector<double> squares(width);
  for (const float* row : rows) {
    for (size_t i = 0; i < width; ++i) {
      sums[i] += row[i];
      squares[i] += double{row[i]} * row[i];
    }
  }
  double in_mean = 0;
  double in_all = 0;
  for (size_t i = 0; i < width; ++i) {
    in_mean += sums[i] * sums[i] / static_cast<double>(rows.size());
    in_all += squares[i];
  }
  return in_mean > kMostSquaresInMean * in_all;
}

}  // namespace

PACELINE_VECTORIZED bool BearRotation(std::span<const float* const> rows, uint32_t width) {
  if (rows.size() < kFewestRowsToJudge) return false;
  std::vector<const float*> sample(std::min(kSampleRows, rows.size()));
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = rows[i * rows.size() / sample.size()];
  return HaveEvenColumns(sample, width) && !AreMostlyTheirMean(sample, width);
}

}  // namespace paceline

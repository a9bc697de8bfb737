#include "core/model/rotation_fit.h"

#include <algorithm>
#include <bit>
#include <functional>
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

int32_t LargestExponent(const float* row, uint32_t width) {
  int32_t largest = 0;
  for (size_t i = 0; i < width; ++i) largest = std::max(largest, ExponentOf(row[i]));
  return largest;
}

// It compares the columns' mean exponents, which no row's own size affects.
bool HaveEvenColumns(Sample rows, uint32_t width) {
  std::vector<int32_t> sums(width);
  int32_t counted = 0;
  for (const float* row : rows) {
    const int32_t largest = LargestExponent(row, width);
    for (size_t i = 0; i < width; ++i)
      sums[i] += std::max(ExponentOf(row[i]), largest - kOctavesOfZero);
    counted += largest > 0 ? 1 : 0;
  }
  const auto [least, most] = std::ranges::minmax(sums);
  // A sample of zeros says nothing of the other rows.
  return counted > 0 && most - least <= kMostOctavesApart * counted;
}

// Where most values are zeros, those would hide a column that is never used, or always small.
bool HaveEvenValues(Sample rows, uint32_t width) {
  std::vector<int32_t> octaves(width);  // Below their rows' largest.
  std::vector<int32_t> counts(width);
  for (const float* row : rows) {
    const int32_t largest = LargestExponent(row, width);
    for (size_t i = 0; i < width; ++i) {
      const int32_t is_used = row[i] != 0 ? 1 : 0;
      octaves[i] += is_used * std::min(largest - ExponentOf(row[i]), kOctavesOfZero);
      counts[i] += is_used;
    }
  }
  if (std::ranges::min(counts) == 0) return false;
  std::vector<double> means(width);
  std::ranges::transform(octaves, counts, means.begin(), std::divides<double>());
  const auto [least, most] = std::ranges::minmax(means);
  return most - least <= kMostOctavesApart;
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
  return HaveEvenColumns(sample, width) && HaveEvenValues(sample, width) &&
         !AreMostlyTheirMean(sample, width);
}

}  // namespace paceline

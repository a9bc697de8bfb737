#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace paceline {

// Keys and values of one push, one read or one declaration's starting values.
constexpr size_t kMaxStepBytes = size_t{1} << 30;
constexpr uint32_t kMaxDim = 1 << 16;
constexpr uint32_t kMaxDenseSize = kMaxStepBytes / sizeof(float);
constexpr size_t kMaxNameBytes = 255;  // Of a table, a worker or a pass.
constexpr int64_t kMaxExpireAfter = int64_t{1} << 28;
constexpr uint32_t kMaxMinCount = 255;
constexpr int kMaxShapeRank = 64;
constexpr uint32_t kMaxBlockSide = 512;
constexpr uint32_t kMaxBlocks = 1 << 16;  // In one table.

// A count of steps, as slices and tables hold it.
inline uint8_t CountIn(float value) {
  return static_cast<uint8_t>(std::clamp<float>(value, 0, kMaxMinCount));
}

// A float ends at 3.4e38. A round may sum ten million values at these limits, and neither that
// sum's square, nor the step that plain SGD makes of it, overflows.
constexpr double kMaxSquaredGradient = 1e12;
constexpr double kMaxPlainStep = 1e31;
constexpr double kMaxRate = 1e12;
// Its product with a round's examples is finite, so a rate of 0 stays 0.
constexpr double kMaxRateScale = 1e100;

}  // namespace paceline

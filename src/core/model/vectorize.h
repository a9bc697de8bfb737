// Shared by the files that hold vector loops.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>

// Compiles a function for each vector width, and picks one when the program starts. All give the
// same bits. ThreadSanitizer is not yet set up when that choice is made, and would crash.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define PACELINE_VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default"), flatten))
// Promises that the arrays of the next loop do not overlap.
#define PACELINE_NO_OVERLAP _Pragma("GCC ivdep")
#else
#define PACELINE_VECTORIZED
#define PACELINE_NO_OVERLAP
#endif

namespace paceline {

constexpr float kMaxFloat = std::numeric_limits<float>::max();

// Floats of one sign order like their bits, so this is two integer instructions, where comparing
// floats compiles to a chain of masks. It never returns NaN. `limit` must not be negative.
inline float Clamp(float x, float limit) {
  const auto most = std::bit_cast<int32_t>(limit);
  const auto capped = static_cast<uint32_t>(std::min(std::bit_cast<int32_t>(x), most));
  return std::bit_cast<float>(std::min(capped, std::bit_cast<uint32_t>(-limit)));
}

inline float Saturate(float x) { return Clamp(x, kMaxFloat); }

inline float ToFloat(double x) {
  return static_cast<float>(std::clamp<double>(x, -kMaxFloat, kMaxFloat));
}

// How many rows ahead of its work a loop asks for memory.
constexpr size_t kPrefetchRows = 16;

// Asks for the start of a row. The processor follows on by itself through a long one.
inline void PrefetchRow(const float* row, size_t width) {
  constexpr size_t kLineFloats = 16;
  const size_t wanted = std::min(width, 8 * kLineFloats);
  for (size_t i = 0; i < wanted; i += kLineFloats) __builtin_prefetch(row + i);
  __builtin_prefetch(row + wanted - 1);
}

}  // namespace paceline

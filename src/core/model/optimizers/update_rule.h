#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace paceline {

constexpr size_t kMaxPlanes = 5;

// The weights, then as many planes of state as the optimizer has.
using Planes = std::array<float*, kMaxPlanes>;

// A vector loop with its factors worked out. See formula.h for how one is made.
struct UpdateRule {
  // Updates one sparse row, or a run of a dense table. Nothing that it writes is NaN or infinite.
  void Apply(std::span<const float> sum, const Planes& planes) const { loop(*this, sum, planes); }

  void (*loop)(const UpdateRule&, std::span<const float>, const Planes&) = nullptr;
  std::array<std::byte, 64> formula = {};
};

}  // namespace paceline

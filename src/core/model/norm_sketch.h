// A few numbers that have about the same norm as a gradient of any size. The sketch of a sum is the
// sum of the sketches, so whoever has those of some steps knows the norm of their sum.
//
// Each value is added to one of the numbers, with a sign that its table, key and column choose. The
// norm's standard error is at most 3.1%, whatever the gradient, and nothing for a lone outlier. A
// small dense table may hold most of the norm, so its values are spread over several.
#pragma once

#include <span>

#include "core/model/slice_format.h"

namespace paceline {

constexpr size_t kNormSketchFloats = 512;

// The section holds rows or a dense run, in float32.
void AddToNormSketch(const Section& section, std::span<float, kNormSketchFloats> sketch);

}  // namespace paceline

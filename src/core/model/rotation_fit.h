#pragma once

#include <cstdint>
#include <span>

namespace paceline {

// A rotation spreads an error of a tenth of a row, or more, over all of its columns. This looks at
// a sample of the rows, and is false if that would drown what they hold: if a column is always zero
// or about eight times smaller than another, or if the rows differ little from their mean. It is
// also false for too few rows to tell.
bool BearRotation(std::span<const float* const> rows, uint32_t width);

}  // namespace paceline

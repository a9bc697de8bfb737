// How each primary learns the norm of a wave's gradient, which spans all shards and the cold rows
// too: every hint carries a sketch of its steps' whole gradients. See journal/clipped-previews.md.
#pragma once

#include <optional>
#include <span>

#include "core/model/slice.h"
#include "core/protocol/wire/preview.pb.h"

namespace paceline {

// Of one step, whose `slices` hold all of the `tables`, not yet rounded.
pb::Preview::Sketch SketchOf(std::span<const Payload> slices, std::span<const TableRows> tables);

// Makes `sum` the header for both. A malformed sketch counts as none.
void AddHint(pb::Preview::Hint& sum, const pb::Preview::Hint& part);

// About what a round of just these steps will have. None if a step has no sketch, or one
// overflowed.
std::optional<pb::Squares> SquaresOf(const pb::Preview::Hint& sum);

}  // namespace paceline

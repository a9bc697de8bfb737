#pragma once

#include "sim/oracle/history.h"

namespace paceline::sim {

// Requires each shard's part to be a version from `reported` on, plus some of the steps that its
// live workers have pushed and that it lacks, once each. `values` has NaN where a row is cold.
// Each part must hold the `owed` steps, in either way.
void RequireSoundPreview(const History& history, const Rows& values, Version reported,
                         std::span<const PushedStep* const> owed);

}  // namespace paceline::sim

// How a step keeps its towers fresh. A tower is a dense table under an optimizer.
#pragma once

#include <span>

#include "client/step_reader.h"

namespace paceline {

// Serves a step's read. If it has a tower that is neither cached nor prefetched, that part waits
// for the quorum's round or its preview, but gives up waiting in time for the `deadline`.
Read::State ReadWithFreshTowers(Driver& driver, StepReader& reader,
                                std::span<const TableKeys> tables, const OpenStep& step,
                                const ReadOptions& options, Deadline deadline);

// Copies the towers' gradients into hints, if previews are wanted and its slices are mostly rows.
void AddHints(Driver& driver, std::span<const TableRows> rows, StepContents& contents);

}  // namespace paceline

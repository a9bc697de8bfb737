// How long a reshard waits. See coordinator/resharder.h.
#pragma once

#include "core/base/time.h"

namespace paceline::timing {

inline constexpr Duration kFillGap = 250ms;
// After a copy as quick as this, the next is the last.
inline constexpr Duration kQuickCopy = 250ms;
// Between two runs of pieces, while the job trains. The old servers keep an idle copy much longer.
inline constexpr Duration kLongestRestInCopy = 10s;
// The job is held for this long at most, or twice as long as a like copy took.
inline constexpr Duration kLeastHold = 5s;
// A new server that is silent for this long ends the hold, and then the reshard.
inline constexpr Duration kSilenceInHold = 1s;
inline constexpr Duration kSilenceInReshard = 60s;
// A snapshot from before a reshard is lost if the old servers are silent for this long.
inline constexpr Duration kFormerServersSilence = 10s;

}  // namespace paceline::timing

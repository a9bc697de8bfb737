// Rules 9 and 10 guessed which run of workers a newcomer belonged to. Their logs still need that.
#pragma once

#include <optional>

#include "core/protocol/ledger/ledger.h"

namespace paceline {

// May begin a new run. Gives the turn at which the worker begins, unless it keeps its own.
std::optional<uint64_t> JoinRunAsBefore(const Ledger& ledger, pb::LedgerState& state,
                                        const pb::WorkerRecord& worker, const pb::Join& join,
                                        bool resumes, int64_t unix_millis);

}  // namespace paceline

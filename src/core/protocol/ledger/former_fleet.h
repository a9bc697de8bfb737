// What fleet.h does, as rounds did it before rules 9. Only stored logs need it.
#pragma once

#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Both do nothing under later rules.
void MarkActiveAsBefore(pb::WorkerRecord& worker, const pb::LedgerState& state);
void NoteStepAsBefore(pb::WorkerRecord& worker, uint64_t weight, const pb::LedgerState& state);

double ClockExamplesAsBefore(const Ledger& ledger, const pb::Manifest& manifest);

}  // namespace paceline

// Tells whether two copies of a job lie on one history. They do not if the job has gone on from old
// disks, or without the only machine that held its last steps: versions are then used twice.
//
// Each generation's first committed round begins a term, and the ledger lists the latest terms.
#pragma once

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Terms = google::protobuf::RepeatedPtrField<pb::Term>;

void NoteTerm(const pb::Manifest& manifest, Terms& terms);
// Those that cover `version` and all after it.
Terms TermsSince(const Terms& terms, Version version);
// Adds what `later` says of the same history.
void ExtendTerms(const Terms& later, Terms& terms);
// Whether the job's history and a copy's differ at a version that both have reached. False if the
// job no longer lists that term.
bool DifferAt(Version version, const Terms& job, const Terms& copy);

}  // namespace paceline

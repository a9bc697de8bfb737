// Tells whether two copies of a job lie on one history. They do not if the job has gone on from old
// disks, or without the only machine that held its last steps: versions are then used twice.
//
// Each generation's first committed round begins a term, and the ledger lists the latest terms. It
// also lists the term of its last change, and then a gap for those that it has dropped since.
#pragma once

#include <optional>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Terms = google::protobuf::RepeatedPtrField<pb::Term>;

void NoteTerm(const pb::Manifest& manifest, Terms& terms);
// Those that cover `version` and all after it.
Terms TermsSince(const Terms& terms, Version version);
// Adds what `later` says of the same history.
void ExtendTerms(const Terms& later, Terms& terms);
// Null if the list does not reach back to it.
const pb::Term* TermAt(const Terms* terms, Version version);
// Whether the job's history and a copy's differ at a version that both have reached. False if the
// job no longer lists that term.
bool DifferAt(Version version, const Terms& job, const Terms& copy);

// The era that a recovery begins, if it begins one. Those who made it a promise can tell it too.
inline uint64_t EraOf(uint64_t generation, uint64_t holder_boot) {
  return Mix(holder_boot ^ Mix(generation)) | 1;
}

// Whether the round holds steps or commands, which a user would miss if it were given up.
bool ChangesJob(const pb::Manifest& manifest);

// The last round of a copy of the job.
struct Tip {
  Version version = 0;
  RoundId round = 0;
  const Terms* terms = nullptr;  // Null if unknown.
  Version changed_version = 0;   // Of the last round that changed the job.
};

Tip TipOf(const pb::LedgerState& ledger);
// The first version at which two copies differ, or an earlier one if their terms do not reach back
// so far. None if one leads on to the other, for all that they tell.
std::optional<Version> PartingOf(const Tip& one, const Tip& other);

}  // namespace paceline
